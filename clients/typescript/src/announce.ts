// A sequencer's announcements of the blocks that it has dropped.
import type { Cluster, Delivery } from './cluster.js'
import { bare, gate } from './seal.js'
import { type AnnounceReply, type Block, decode } from './wire.js'

/** The blocks that a sequencer has dropped. The client keeps trying to announce them until the signal aborts. */
export type Rewind = {
  chainID: bigint
  first: Block
  last: Block
  /** None of them was given to the batcher, or will be. Belay may act on that without reading settlement, so be sure. `SentBlocks` works it out. */
  unsent?: boolean
  signal: AbortSignal
}

/**
 * Keeps the highest block number that a chain's batcher may have read, and so tells whether a rewind is unsent.
 *
 * The batcher calls `beforeRead` and then reads a block. The sequencer drops blocks and then calls `afterDrop`.
 * However the two interleave, a block that the batcher has read is never called unsent.
 */
export class SentBlocks {
  #highest: bigint

  /** Takes the highest block number that the chain has ever had, which after a crash or a rewind is above its head. Any block up to that may have been sent. */
  constructor(highest: bigint) {
    this.#highest = BigInt(highest)
  }

  /** Notes that the batcher is about to read the chain's blocks up to a number. */
  beforeRead(number: bigint) {
    if (number > this.#highest) this.#highest = BigInt(number)
  }

  /** Returns what to announce, once the batcher can no longer read the blocks. If they are unsent, the chain must never go back to them. */
  afterDrop(first: Block, last: Block) {
    return { first, last, unsent: first.number > this.#highest }
  }
}

/** An announcement goes to two validators at once, so that it loses no time if one has just died or is paused. */
const announcing: Delivery = { copies: 2, widenEveryMs: 100, pauseMs: 100 }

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
    const reply = decode<AnnounceReply | null>(await cluster.record('belay_announceRewind', params, announcing, signal))
    if (!reply || !(reply.lastAnnouncement >= number)) throw new Error('belay: the announcement was not recorded')
    announcer.note(reply.lastAnnouncement)
    if (reply.outcome !== 'passed') return reply
  }
}

export function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason)
    signal.addEventListener('abort', abort)
    promise.then(resolve, reject).finally(() => signal.removeEventListener('abort', abort))
  })
}
