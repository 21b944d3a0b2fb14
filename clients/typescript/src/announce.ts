// A sequencer's announcements of the blocks that it has dropped.
import { setTimeout as sleep } from 'node:timers/promises'
import type { Cluster } from './cluster.js'
import { bare, gate } from './seal.js'
import { type AnnounceReply, type Block, decode, definite } from './wire.js'

/** The blocks that a sequencer has dropped. The client keeps trying to announce them until the signal aborts. */
export type Rewind = {
  chainID: bigint
  first: Block
  last: Block
  /** None of them was given to the batcher, or will be. Belay may act on that without reading settlement, so be sure. */
  unsent?: boolean
  signal: AbortSignal
}

/** Sends an announcement once the chain's earlier ones have ended. */
export async function announce(cluster: Cluster, rewind: Rewind): Promise<AnnounceReply> {
  rewind.signal.throwIfAborted()
  const announcer = cluster.announcerOf(rewind.chainID)
  const call = unlessAborted(announcer.idle, rewind.signal).then(() => numberAndSend(cluster, rewind))
  announcer.idle = Promise.allSettled([announcer.idle, call]).then(() => {})
  return call
}

/**
 * Each call takes the number after the highest that Belay has recorded, and not after the highest that was sent. So a
 * call that was given up, even by an earlier process, never has a higher number than the next, and nothing need be saved.
 */
async function numberAndSend(cluster: Cluster, { chainID, first, last, unsent, signal }: Rewind): Promise<AnnounceReply> {
  const announcer = cluster.announcerOf(chainID)
  // If the gate fails, the first reply gives the last number.
  if (announcer.last === undefined) await unlessAborted(gate(cluster, chainID).catch(() => {}), signal)
  for (;;) {
    signal.throwIfAborted()
    const number = (announcer.last ?? 0n) + 1n
    const params = [chainID, bare(first), bare(last), { number, unsent }]
    const reply = decode<AnnounceReply | null>(await insist(cluster, params, signal))
    if (!reply || !(reply.lastAnnouncement >= number)) throw new Error('belay: the announcement was not recorded')
    announcer.note(reply.lastAnnouncement)
    if (reply.outcome !== 'passed') return reply
  }
}

async function insist(cluster: Cluster, params: unknown, signal: AbortSignal): Promise<unknown> {
  for (;;) {
    const { result, error } = await cluster.race('belay_announceRewind', params, signal)
    if (!error) return result
    if (definite(error)) throw error
    await sleep(100, undefined, { signal }).catch(() => Promise.reject(error))
  }
}

function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason)
    signal.addEventListener('abort', abort)
    promise.then(resolve, reject).finally(() => signal.removeEventListener('abort', abort))
  })
}
