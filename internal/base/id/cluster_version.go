package id

// ClusterVersion selects the disk formats and the server protocols that a cluster uses. It never decreases. It is also
// the format version of a data directory, and the lowest wire version that a server must support.
type ClusterVersion uint32

// The cluster versions.
const (
	// ClusterVersion1 is that of release 0.1.0.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is the first with a reliable store list.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion4 is that of release 0.4.0.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 is that of release 0.5.0.
	ClusterVersion5 ClusterVersion = 5
	// ClusterVersion6 is that of release 0.6.0.
	ClusterVersion6 ClusterVersion = 6

	// OldestClusterVersion is the lowest version at which a server runs. Lower ones occur only in stored records, in
	// backups, and in the directories that keelson-migrate converts.
	OldestClusterVersion = ClusterVersion4
	NewestClusterVersion = ClusterVersion6
)
