package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gocloud.dev/blob"
)

// listNames returns the names below end of the objects and subdirectories in directory, in order and without the directory.
func (r *Repository) listNames(ctx context.Context, directory, end string) ([]string, error) {
	sizes, err := r.listDirectory(ctx, directory, false)
	// S3 lists a directory bucket in any order.
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool { return name >= end }), err
}

// listSizes returns the size of each object in directory, by its name.
func (r *Repository) listSizes(ctx context.Context, directory string) (map[string]int64, error) {
	return r.listDirectory(ctx, directory, true)
}

func (r *Repository) listDirectory(ctx context.Context, directory string, needsSizes bool) (map[string]int64, error) {
	sizes, _, err := readWithRetries(ctx, r, 0, func(ctx context.Context) (map[string]int64, error) {
		if r.directory != "" {
			return listFiles(filepath.Join(r.directory, directory), needsSizes)
		}
		return r.listBucket(ctx, directory)
	})
	return sizes, err
}

func (r *Repository) listBucket(ctx context.Context, directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for iterator := r.bucket.List(&blob.ListOptions{Prefix: directory, Delimiter: "/"}); ; {
		object, err := iterator.Next(ctx)
		if err != nil && err != io.EOF { //nolint:errorlint // A broken connection wraps io.EOF.
			return nil, fmt.Errorf("list %s in %s: %w", directory, r.url, err)
		}
		if err != nil {
			return sizes, nil
		}
		sizes[strings.TrimSuffix(strings.TrimPrefix(object.Key, directory), "/")] = object.Size
	}
}

// listFiles replaces the listing of fileblob, which takes an unreadable directory for an empty one, and fails if a file is
// renamed meanwhile. A size is 0 unless needsSizes is true and the file can be examined.
func listFiles(path string, needsSizes bool) (map[string]int64, error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		if sizes[entry.Name()] = 0; needsSizes {
			if info, err := os.Stat(filepath.Join(path, entry.Name())); err == nil {
				sizes[entry.Name()] = info.Size()
			}
		}
	}
	return sizes, nil
}
