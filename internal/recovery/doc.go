// Package recovery takes a cluster back to a saved log, and brings back what that log has lost.
//
//	log.go, later_formats.go                     opening the agreed log, unless a later release wrote it
//	log_copy.go, restarted.go                    its copy in the archive, and the count of its notices
//	loss.go, start.go, give_up.go, late_loss.go  what one log lacks of another: at a start, a confirmation, and later
//	restore.go, restore_copy.go, saved_log.go    the commands restore and recover
//	restore_undone.go                            the undone blocks that a backup holds
//	takeover.go, takeover_wait.go, withdrawal.go stopping the voters that were given up
//	lost_finality.go                             the finality of a dead chain, which the index still shows
//	lost_chains.go, lost_digests.go              the chains and the archive's digests that came after the saved log
package recovery
