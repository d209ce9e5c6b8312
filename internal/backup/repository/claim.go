package repository

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const chainDirectory = "claims/"

// ChainID names the claims of one cluster ID and table name.
type ChainID string

// MakeChainID hashes its arguments, because a table name need not be a valid file name.
func MakeChainID(clusterID uint64, tableName string) ChainID {
	return ChainID(fmt.Sprintf("%x", computeChecksum(fmt.Appendf(nil, "%016x/%s", clusterID, tableName))))
}

func (c ChainID) formatName(number uint64) string {
	return fmt.Sprint(chainDirectory, c, "-", formatSequence(number))
}

// ListClaims returns the numbers of each chain's claims, in ascending order.
func (r *Repository) ListClaims(ctx context.Context) (map[ChainID][]uint64, error) {
	names, err := r.listNames(ctx, chainDirectory, endOfNames)
	numbersByChain := map[ChainID][]uint64{}
	for _, name := range names {
		chainID, numberText, _ := strings.Cut(name, "-")
		if number, err := strconv.ParseUint(numberText, 10, 32); err == nil {
			numbersByChain[ChainID(chainID)] = append(numbersByChain[ChainID(chainID)], number)
		}
	}
	return numbersByChain, err
}

// ReadClaim returns nil after an error.
func (r *Repository) ReadClaim(ctx context.Context, chainID ChainID, number uint64) (*wire.BackupClaim, error) {
	claim := &wire.BackupClaim{}
	if err := r.readPlainMessage(ctx, chainID.formatName(number), claim); err != nil {
		return nil, err
	}
	return claim, nil
}

// ReadNewestClaims omits the chains whose newest claim is damaged or unreadable.
func (r *Repository) ReadNewestClaims(ctx context.Context) (map[ChainID]*wire.BackupClaim, error) {
	numbersByChain, err := r.ListClaims(ctx)
	claims := map[ChainID]*wire.BackupClaim{}
	for chainID, numbers := range numbersByChain {
		if claim, readErr := r.ReadClaim(ctx, chainID, numbers[len(numbers)-1]); readErr == nil {
			claims[chainID] = claim
		} else if !IsObjectError(readErr) {
			return nil, readErr
		}
	}
	return claims, err
}

// WriteClaim replaces no claim. One with its number may have been deleted, so the caller must then list the claims.
func (r *Repository) WriteClaim(ctx context.Context, chainID ChainID, claim *wire.BackupClaim) error {
	err := r.writePlainMessage(ctx, chainID.formatName(claim.Number), claim, true)
	if errors.Is(err, errExists) {
		return fmt.Errorf("%s already has claim %d", r.url, claim.Number)
	} else if err == nil && claim.Number > 2 {
		// Two claims stay, so that a concurrent listing finds one. A store that permits no deletion only collects them.
		_ = r.deleteObject(ctx, chainID.formatName(claim.Number-2))
	}
	return err
}
