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

// listing selects the names in directory that start with prefix. A store returns a name only up to its first delimiter.
type listing struct {
	directory, prefix, delimiter string
	needsSizes                   bool
}

// listNames returns the names below end of the objects and subdirectories in directory, in order and without the directory.
func (r *Repository) listNames(ctx context.Context, directory, end string) ([]string, error) {
	names, err := r.listSorted(ctx, listing{directory: directory, delimiter: "/"})
	return slices.DeleteFunc(names, func(name string) bool { return name >= end }), err
}

// listSorted sorts the names, because S3 lists a directory bucket in any order.
func (r *Repository) listSorted(ctx context.Context, request listing) ([]string, error) {
	sizes, err := r.listSizes(ctx, request)
	return slices.Sorted(maps.Keys(sizes)), err
}

// listSizes returns the size of each object by its name.
func (r *Repository) listSizes(ctx context.Context, request listing) (map[string]int64, error) {
	sizes, _, err := readWithRetries(ctx, r, 0, func(ctx context.Context) (map[string]int64, error) {
		switch {
		case r.directory != "":
			return listFiles(filepath.Join(r.directory, request.directory), request.needsSizes)
		case r.listsByPrefix:
			return r.listBucket(ctx, request)
		default:
			return r.listBucket(ctx, listing{directory: request.directory, delimiter: "/"})
		}
	})
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return !strings.HasPrefix(name, request.prefix) })
	return sizes, err
}

func (r *Repository) listBucket(ctx context.Context, request listing) (map[string]int64, error) {
	sizes := map[string]int64{}
	for iterator := r.bucket.List(&blob.ListOptions{Prefix: request.directory + request.prefix, Delimiter: request.delimiter}); ; {
		object, err := iterator.Next(ctx)
		if err != nil && err != io.EOF { //nolint:errorlint // A broken connection wraps io.EOF.
			return nil, fmt.Errorf("list %s in %s: %w", request.directory, r.url, err)
		}
		if err != nil {
			return sizes, nil
		}
		sizes[strings.TrimSuffix(strings.TrimPrefix(object.Key, request.directory), request.delimiter)] = object.Size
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
