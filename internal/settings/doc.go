// Package settings says which nodes, admin credentials and limits are in force at a validator.
//
// Each setting begins in the voters' files, and the agreed log takes it from there when they say the same. Once an
// operator has set it through the cluster it is *chosen*, and only the log counts. The one exception is a chain's
// entry with `override`. So a file that nobody has edited can bring back neither a node nor a credential.
//
//	cipher.go        how secrets are kept out of the log, backups and the archive
//	file.go          what a validator's own file says
//	in_force.go      what is in force, given the file and the agreed settings
//	memory.go        what a validator remembers, through a lost disk or a restore
//	keeper.go        keeping those up to date
//	offer.go         taking settings from the voters' files
//	archive.go       that the cluster has an archive
//	credentials.go   whether a credential still holds
//	document.go      what `belay config get` prints
//	plan.go          what applying that would change
//	troubles.go      what the status says
package settings
