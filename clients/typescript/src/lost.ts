// Finds and announces the blocks that a sequencer has lost in a crash.
import { setTimeout as sleep } from 'node:timers/promises'
import { announce, unlessAborted } from './announce.js'
import type { Cluster } from './cluster.js'
import type { ChainStatus } from './reports.js'
import type { Draft } from './seal.js'
import { type Block, decode, definite, encodeRequest } from './wire.js'

/** `onBranch` says whether a block is on the sequencer's branch. The client tries until the signal aborts, or for 30 s. */
export type Lost = { chainID: bigint; onBranch: Draft['onBranch']; signal?: AbortSignal }

type Blocks = { first: Block; last: Block }

const pauseMs = 100

/** The sequencer lacks a block that is posted, or Belay could not tell in time whether it does. It must not announce or build yet. */
export class BehindError extends Error {
  constructor(detail = '') {
    super(`belay: the sequencer lacks a block that is posted${detail}`)
  }
}

export async function announceLost(cluster: Cluster, { chainID, onBranch, signal = AbortSignal.timeout(30_000) }: Lost): Promise<Blocks | undefined> {
  for (;;) {
    const lost = await awaitUnposted(cluster, { chainID, onBranch, signal })
    if (!lost) return undefined
    const { outcome } = await announce(cluster, { chainID, ...lost, signal })
    if (outcome === 'posted') throw new BehindError()
    // Belay may have got a further lost block from the chain's replicas meanwhile.
    if (outcome !== 'built-upon') return lost
  }
}

/** Repeats `findUnposted` until a validator can vouch. */
async function awaitUnposted(cluster: Cluster, asked: Required<Lost>): Promise<Blocks | undefined> {
  let lost = await findUnposted(cluster, asked)
  try {
    while (lost === 'unvouched') {
      await sleep(pauseMs, undefined, { signal: asked.signal })
      lost = await findUnposted(cluster, asked)
    }
  } catch (error) {
    throw asked.signal.aborted ? new BehindError(", or may: no validator can vouch for the chain's posted blocks") : error
  }
  return lost
}

/** Returns the lost blocks, if a validator vouches that none of them is posted. */
async function findUnposted(cluster: Cluster, asked: Required<Lost>): Promise<Blocks | undefined | 'unvouched'> {
  const { posted, atLeast } = await postedHead(cluster, asked.chainID, asked.signal)
  const known = posted ?? atLeast
  if (!known) return 'unvouched' // as just after a restore
  if (!(await asked.onBranch(known))) throw new BehindError()
  const lost = await findLost(cluster, known, asked)
  return lost && !posted ? 'unvouched' : lost
}

/** Returns the live blocks that the sequencer lacks, above a posted one that it has. */
async function findLost(cluster: Cluster, posted: Block, { chainID, onBranch, signal }: Required<Lost>): Promise<Blocks | undefined> {
  // The status has no unsafe head while that is in doubt, as it is now. But belay_block still gives each block.
  const live = new Map<bigint, Block>()
  async function isLive(number: bigint) {
    const report = await insist(cluster, 'belay_block', [chainID, number], signal)
    if (report.status === 'live') live.set(number, decode<Block>(report.block))
    return report.status === 'live'
  }
  const shared = await highestWhere(posted.number, async (number) => (await isLive(number)) && onBranch(live.get(number)!))
  if (!live.has(shared + 1n)) return undefined
  const top = await highestWhere(shared + 1n, isLive)
  return { first: live.get(shared + 1n)!, last: live.get(top)! }
}

/** Returns a chain's posted head if any validator vouches for it, and otherwise a block that is posted in any case. */
async function postedHead(cluster: Cluster, chainID: bigint, signal: AbortSignal): Promise<{ posted?: Block; atLeast?: Block | null }> {
  const status = await insist(cluster, 'belay_status', [], signal)
  const chainIn = (status?: { chains?: ChainStatus[] }) => decode<ChainStatus[]>(status?.chains ?? []).find((c) => c.chainID === BigInt(chainID))
  const vouched = (chain?: ChainStatus) => (chain?.mayHavePostedMore ? undefined : (chain?.posted ?? undefined))
  const chain = chainIn(status)
  if (!chain && status.awaitsConfirmation) return {} // It may have been added since the backup.
  if (!chain) throw new Error(`belay: chain ${chainID} is not followed`)
  if (vouched(chain)) return { posted: vouched(chain) }
  const others = cluster.validators.map(async (v) => {
    const { result } = await cluster.ask(v, encodeRequest('belay_status', []), cluster.timeoutMs, signal)
    return vouched(chainIn(result)) ?? Promise.reject()
  })
  const posted = await Promise.any(others).catch(() => undefined)
  return { posted, atLeast: chain.posted ?? chain.heads['cross-safe'] ?? chain.heads.finalized }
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
