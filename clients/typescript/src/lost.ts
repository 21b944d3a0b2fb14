// Finds and announces the blocks that a sequencer has lost in a crash.
import { setTimeout as sleep } from 'node:timers/promises'
import { announce, unlessAborted } from './announce.js'
import type { Cluster } from './cluster.js'
import type { Draft } from './seal.js'
import { type Block, decode, definite } from './wire.js'

/** `onBranch` says whether a block is on the sequencer's branch. The client tries until the signal aborts, or for 30 s. */
export type Lost = { chainID: bigint; onBranch: Draft['onBranch']; signal?: AbortSignal }

type Blocks = { first: Block; last: Block }

const pauseMs = 100

export async function announceLost(cluster: Cluster, { chainID, onBranch, signal = AbortSignal.timeout(30_000) }: Lost): Promise<Blocks | undefined> {
  for (;;) {
    const lost = await findLost(cluster, { chainID, onBranch, signal })
    if (!lost) return undefined
    // Belay may have got a further lost block from the chain's replicas meanwhile.
    const { outcome } = await announce(cluster, { chainID, ...lost, signal })
    if (outcome !== 'built-upon') return lost
  }
}

async function findLost(cluster: Cluster, { chainID, onBranch, signal }: Required<Lost>): Promise<Blocks | undefined> {
  // The status has no unsafe head while that is in doubt, as it is now. But belay_block still gives each block.
  const live = new Map<bigint, Block>()
  async function isLive(number: bigint) {
    const report = await insist(cluster, 'belay_block', [chainID, number], signal)
    if (report.status === 'live') live.set(number, decode<Block>(report.block))
    return report.status === 'live'
  }
  const posted = await postedHead(cluster, chainID, signal)
  if (!(await onBranch(posted))) throw new Error('belay: the sequencer lacks a block that is posted')
  const shared = await highestWhere(posted.number, async (number) => (await isLive(number)) && onBranch(live.get(number)!))
  if (!live.has(shared + 1n)) return undefined
  const top = await highestWhere(shared + 1n, isLive)
  return { first: live.get(shared + 1n)!, last: live.get(top)! }
}

/** Waits for the status to have a chain's cross-safe or finalized head. It has none just after a restore. */
async function postedHead(cluster: Cluster, chainID: bigint, signal: AbortSignal): Promise<Block> {
  for (;;) {
    const status = await insist(cluster, 'belay_status', [], signal)
    const chain = status.chains?.find((c: { chainID: string }) => BigInt(c.chainID) === BigInt(chainID))
    if (!chain) throw new Error(`belay: chain ${chainID} is not followed`)
    const posted = chain.heads['cross-safe'] ?? chain.heads.finalized
    if (posted) return decode<Block>(posted)
    await sleep(pauseMs, undefined, { signal })
  }
}

async function insist(cluster: Cluster, method: string, params: unknown, signal: AbortSignal) {
  for (;;) {
    signal.throwIfAborted()
    const { result, error } = await unlessAborted(cluster.race(method, params, signal), signal)
    if (!error) return result
    if (definite(error)) throw error
    await sleep(pauseMs, undefined, { signal }).catch(() => Promise.reject(error))
  }
}

/** Returns the highest number for which a condition holds, given that it holds up to some number from `low` on, and for none above. */
async function highestWhere(low: bigint, holds: (number: bigint) => Promise<boolean>): Promise<bigint> {
  for (let step = 1n, rising = true; step > 0n; step = rising ? step * 2n : step / 2n) {
    if (await holds(low + step)) low += step
    else rising = false
  }
  return low
}
