import { setTimeout as sleep } from 'node:timers/promises'
import { type Cluster, within } from './cluster.js'
import { type Block, decode, definite, type Gate, type Rebuild } from './wire.js'

/** A block that a sequencer is about to seal. */
export type Draft = {
  chainID: bigint
  /** The chains whose messages it consumes. */
  sources: bigint[]
  /** The lowest `notice` among the answers to the checks of those messages. */
  notice: bigint
  /** Whether a block is on the branch that the draft extends. A rebuild may be owed after it was obeyed, and this tells. */
  onBranch: (block: Block) => boolean | Promise<boolean>
  /** How long to wait for Belay before leaving the messages out. The default is the client's timeout. */
  timeoutMs?: number
}

type Action =
  | { action: 'seal' }
  /** A notice has touched a source since the checks. Check the messages again, then ask again. */
  | { action: 'recheck' }
  /** Drop the draft, and rewind. The first new block consumes no messages. */
  | { action: 'rebuild'; rebuild: Rebuild }
  /** Seal without the messages from `halted`. To keep any others, ask again about the smaller draft. */
  | { action: 'leave-out'; halted: bigint[]; error?: unknown }

export type Decision = Action & {
  /** Whether the draft may be sealed now, with its messages. Call it last of all: a decision lapses one block time after it was requested. */
  maySeal: (blockTimeMs: number) => boolean
}

export async function gate(cluster: Cluster, chainID: bigint, sources: bigint[] = []): Promise<Gate> {
  return decode(await cluster.call('belay_gate', sources.length > 0 ? [chainID, sources] : [chainID]))
}

export async function beforeSeal(cluster: Cluster, draft: Draft): Promise<Decision> {
  const requestedAt = performance.now()
  let action: Action
  try {
    const answer = await within(draft.timeoutMs ?? cluster.timeoutMs, gate(cluster, draft.chainID, draft.sources))
    if (!answer) throw new Error('belay: no validator answered in time')
    action = await decide(draft, answer)
  } catch (error) {
    action = { action: 'leave-out', halted: draft.sources, error }
  }
  return { ...action, maySeal: (blockTimeMs) => action.action === 'seal' && performance.now() - requestedAt < blockTimeMs }
}

async function decide(draft: Draft, { notice, sourcesNotice, halts, rebuild }: Gate): Promise<Action> {
  if (rebuild && (await draft.onBranch(rebuild.firstReplaced))) return { action: 'rebuild', rebuild }
  const covered = (chainID: bigint) => halts.some((halt) => !halt.chainID || halt.chainID === chainID)
  if (covered(draft.chainID)) return { action: 'leave-out', halted: draft.sources }
  if (draft.sources.some(covered)) return { action: 'leave-out', halted: draft.sources.filter(covered) }
  // The latest notice is below the checks' only if the cluster has been restored from a backup.
  const current = sourcesNotice <= draft.notice && draft.notice <= notice
  return { action: current || draft.sources.length === 0 ? 'seal' : 'recheck' }
}

/** The blocks that a sequencer has dropped. The client keeps trying to announce them until the signal aborts. */
export type Rewind = { chainID: bigint; first: Block; last: Block; signal: AbortSignal }

export async function announceRewind(cluster: Cluster, { chainID, first, last, signal }: Rewind): Promise<void> {
  const params = [chainID, ...[first, last].map(({ number, hash }) => ({ number, hash }))]
  for (;;) {
    const { error } = await cluster.race('belay_announceRewind', params)
    if (!error) return
    if (definite(error) || signal.aborted) throw error
    await sleep(100)
  }
}
