// Following transactions: their levels, their deliveries, and the notices that undo them.
import { setTimeout as sleep } from 'node:timers/promises'
import type { Hash } from 'viem'
import type { Cluster } from './cluster.js'
import { type BlockOutcome, holdMs, type WaitForBlock, waitForBlock } from './crowd.js'
import type { BlockReport, Standing, Waiting } from './reports.js'
import { type ChainBlock, decode, definite, encodeRequest, type InvalidReason, type Level, type Message, type RetryReason } from './wire.js'

/** A call is repeated no sooner than this after it was last sent. */
const repeatMs = 500
/** A page of undone transactions is asked for until this has passed. */
const maxPageMs = 60_000
const levels: (Level | undefined)[] = [undefined, 'local-unsafe', 'cross-unsafe', 'cross-safe', 'finalized']

/** A transaction that consumed a message, in a block that still stands. */
export type Delivery = ChainBlock & { transaction: Hash }

export type MessageReport = {
  logIndex: bigint
  /** It is left out if the log is malformed, or is of a large block that the nodes have dropped. */
  message?: Message
  status: Standing
  level?: Level
  waiting?: Waiting
  notice?: bigint
} & ({ role: 'sent'; accessList?: Hash[]; deliveries: Delivery[] } | { role: 'consumed'; reason?: InvalidReason | RetryReason })

export type TransactionReport = {
  chainID: bigint
  hash: Hash
  logs: bigint
  messages: MessageReport[]
  /** If there are more messages, this is the `skip` that gets them. */
  next?: bigint
  /** The report lacks deliveries or messages, or the transaction was not found and may have been undone. */
  incomplete?: boolean
  /** The chains that may have deliveries which are not listed. */
  unsearchedChains?: bigint[]
  /** How many undone blocks might hold a transaction that was not found. */
  unsearched?: bigint
} & ({ status: 'unknown'; block?: BlockReport } | { status: Exclude<Standing, 'unknown'>; block: BlockReport })

/** The report of a transaction that is in a block, or was. */
export type FoundTransaction = Exclude<TransactionReport, { status: 'unknown' }>

export type WaitForLevel = {
  chainID: bigint
  hash: Hash
  minLevel: Level
  /** If given, an undo does not end the wait. This is told of each, and the wait goes on until the transaction has the level. */
  onUndone?: (report: FoundTransaction) => void
  signal?: AbortSignal
}

export async function waitForLevel(cluster: Cluster, waiting: WaitForLevel | WaitForBlock): Promise<FoundTransaction | BlockOutcome> {
  if (levels.indexOf(waiting.minLevel) < 1) throw new Error(`belay: minLevel must be one of ${levels.slice(1).join(', ')}`)
  return 'block' in waiting ? waitForBlock(cluster, waiting) : waitForTransaction(cluster, waiting)
}

async function waitForTransaction(cluster: Cluster, { chainID, hash, minLevel, onUndone, signal }: WaitForLevel): Promise<FoundTransaction> {
  const held = encodeRequest('belay_transaction', [chainID, hash, { minLevel, wait: holdMs }])
  let reply = await cluster.race('belay_transaction', [chainID, hash], signal)
  let told: string | undefined
  // Each validator has a turn, as one may be unable to vouch for a level that another can.
  for (let turn = 0, dueMs = 0; ; turn++) {
    if (definite(reply.error)) throw reply.error
    const report = reply.result ? decode<TransactionReport>(reply.result) : undefined
    if (report?.status === 'rolled-back' || report?.status === 'invalid') {
      if (!onUndone) return report
      const undo = `${report.block.block.hash} ${report.block.notice}`
      if (undo !== told) onUndone(report)
      told = undo
      dueMs = performance.now() + holdMs // No validator holds a call for one that is undone, and each call reads the nodes.
    }
    if (report?.status === 'live' && levels.indexOf(report.block.level) >= levels.indexOf(minLevel)) return report
    await sleep(Math.max(0, dueMs - performance.now()), undefined, { signal })
    dueMs = performance.now() + repeatMs
    reply = await cluster.ask(cluster.validators[turn % cluster.validators.length], held, holdMs + cluster.timeoutMs, signal)
  }
}

export type UndonePage = {
  /** The transaction that consumed a wrong message, if that caused the notice. Only the first page has it. */
  forgery?: ChainBlock & { transaction: Hash; logIndex: bigint }
  /** `unavailable` counts the blocks, from that one down, whose transactions nobody has. */
  blocks: (ChainBlock & { transactions: Hash[]; unavailable?: bigint })[]
  incomplete?: boolean
}

export type ListUndone = { notice: bigint; signal?: AbortSignal }

export async function* listUndone(cluster: Cluster, { notice, signal }: ListUndone): AsyncGenerator<UndonePage> {
  for (let params: unknown[] | undefined = [notice]; params; ) {
    const deadline = performance.now() + maxPageMs
    let reply = await cluster.race('belay_undone', params, signal)
    while (reply.error) {
      if (definite(reply.error) || performance.now() > deadline) throw reply.error
      await sleep(repeatMs, undefined, { signal })
      reply = await cluster.race('belay_undone', params, signal)
    }
    const { next, ...page } = reply.result
    yield decode<UndonePage>(page)
    params = next ? [notice, next] : undefined
  }
}
