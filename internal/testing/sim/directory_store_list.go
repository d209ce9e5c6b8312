package sim

import (
	"syscall"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (d nodeDirectory) SaveStoreList(list *wire.StoreList) error {
	if d.device.isFull() {
		return syscall.ENOSPC
	}
	d.storeList = list
	return nil
}

func (d nodeDirectory) ReadStoreList() (*wire.StoreList, error) { return d.storeList, nil }
