// Belay's types, as docs/using/api.md describes them. Every quantity is a bigint here, and 0x-hex on the wire.
import { type Address, BaseError, concat, type Hash, type Hex, keccak256, RpcRequestError, toHex } from 'viem'

export type Level = 'local-unsafe' | 'cross-unsafe' | 'cross-safe' | 'finalized'
/** A chain's ID, or the name that the validators give it. */
export type Chain = bigint | string
export type Block = { number: bigint; hash: Hash }
export type ChainBlock = { chainID: bigint; block: Block }

export type Message = {
  identifier: { origin: Address; blockNumber: bigint; logIndex: bigint; timestamp: bigint; chainID: bigint }
  payloadHash: Hash
}

export type Check = ({ messages: Message[] } | { accessList: Hash[] }) & {
  minLevel: Level
  /** Where and when the messages would be consumed, and for how many more seconds they must stay unexpired. */
  executing: { chainID?: bigint; timestamp: bigint; timeout?: bigint }
  /**
   * How long to wait for valid or invalid, before saying retry.
   *
   * It saves polling, as a fifth of checks name a message under a second old. It is off by default, and its price is
   * that a held check takes memory and is decided again. Set it if you would otherwise ask again after a retry, as a
   * gateway does. See journal/waiting.md.
   */
  waitMs?: number
}

export type InvalidReason = 'malformed' | 'unknown-chain' | 'expired' | 'before-source' | 'not-activated' | 'no-such-log' | 'rolled-back' | 'invalid-block'
export type RetryReason = 'not-seen' | 'below-level' | 'too-young' | 'halted' | 'fetching' | 'no-quorum' | 'unconfirmed' | 'not-indexed' | 'overloaded'

/** A retry has an error in place of a reason if no validator answered. */
export type Answer =
  | { verdict: 'valid'; level: Level; notice: bigint }
  | { verdict: 'invalid'; reason: InvalidReason }
  | { verdict: 'retry'; reason?: RetryReason; error?: Error }

export type Rebuild = { firstReplaced: Block; rebuildOn: Block; notice: bigint }
/** A halt covers the messages from or to `chainID`, or else those on a route. An end that is left out means every chain. */
export type Halt = { number: bigint; chainID?: bigint; from?: bigint; to?: bigint; by: string; at: string; reason: string; resumed?: { by: string; at: string; reason: string } }
/** `doubt` warns of the first block that will probably fall, of the asker's chain and of each source that has one. */
export type Gate = {
  notice: bigint
  sourcesNotice: bigint
  halts: Halt[]
  rebuild: Rebuild | null
  lastAnnouncement: bigint
  doubt?: ChainBlock[]
  /** The levels, and the ages in seconds, that are demanded of messages to this chain. Checks already go by them. */
  routes?: { from?: bigint; to?: bigint; minLevel: Level; minAge: bigint }[]
}

/** What became of the blocks that a sequencer has announced. `notice` is the one that replaced them, if any did. */
export type AnnounceReply = {
  outcome: 'rolled-back' | 'posted' | 'built-upon' | 'passed'
  notice?: bigint
  lastAnnouncement: bigint
}

/** What a notice does to one chain. The blocks are null if only a level fell. */
export type Fall = {
  chainID: bigint
  firstReplaced: Block | null
  lastReplaced: Block | null
  rebuildOn: Block | null
  via?: ChainBlock
  messagesLost: bigint
  /** How many of the replaced blocks `messagesLost` leaves out, if any. */
  blocksUncounted?: bigint
  old: Record<Level, Block | null>
  new: Record<Level, Block | null>
}

export type Notice = {
  number: bigint
  time?: string
  cause: 'rollback' | 'invalid-message' | 'cycle' | 'settlement-conflict' | 'settlement-reorg' | 'abandoned' | 'voided'
  fault: ChainBlock
  ring?: ChainBlock[]
  chains: Fall[] | null
  /** It was given before the cluster was last restored. It is history, and no order. */
  beforeRestore?: boolean
}

/** Names a log, as viem gives it, as a message. The timestamp is its block's. */
export function toMessage(
  log: { address: Address; blockNumber: bigint; logIndex: number; topics: Hex[]; data: Hex },
  { chainID, timestamp }: { chainID: bigint; timestamp: bigint },
): Message {
  return {
    identifier: { origin: log.address, blockNumber: log.blockNumber, logIndex: BigInt(log.logIndex), timestamp, chainID },
    payloadHash: keccak256(concat([...log.topics, log.data])),
  }
}

export function encodeRequest(method: string, params: unknown, id = 0): string {
  return JSON.stringify({ jsonrpc: '2.0', id, method, params }, (_, value) => (typeof value === 'bigint' ? toHex(value) : value))
}

const quantities = new Set([
  ...['number', 'notice', 'sourcesNotice', 'chainID', 'messagesLost', 'blocksUncounted', 'lastAnnouncement'],
  ...['haltNumber', 'from', 'to', 'exposed', 'changes', 'unposted', 'dependentChains', 'dependentBlocks', 'dependentMessages'],
  ...['minAge', 'ownChanges', 'depth', 'age'],
  ...['blockNumber', 'logIndex', 'timestamp', 'logs', 'next', 'unsearched', 'unsearchedChains'],
  ...['oldestNotice', 'agree', 'lagBlocks', 'holdsUp', 'chainIDs', 'applied', 'unavailable'],
])

/** Turns a result into one of the types above. */
export function decode<T>(result: unknown): T {
  const read = (value: string | string[]) => (Array.isArray(value) ? value.map(BigInt) : BigInt(value))
  return JSON.parse(JSON.stringify(result), (key, value) => (quantities.has(key) && !value?.hash ? read(value) : value)) // An undo's `to` is a block.
}

export const codes = { retry: -321401, internal: -32603, cursorTooOld: -32010 }

/** A validator has refused the caller's key or secret. */
export class UnauthorizedError extends Error {}

/** Returns the code with which a validator refused a request, if that is what the error is. viem's `request` wraps some. */
export function codeOf(error: unknown): number | undefined {
  const refusal = error instanceof BaseError && error.walk((cause) => cause instanceof RpcRequestError)
  return refusal instanceof RpcRequestError ? refusal.code : undefined
}

/** The codes with which a validator turns a request down for good. Any other, such as a gateway's, says nothing of what one would answer. */
const definiteCodes = [-32700, -32600, -32601, -32602, -320600, -320501, -320602, codes.cursorTooOld, -32011, -32012]

/** Reports whether every validator would give the same error. */
export function definite(error: unknown): boolean {
  return definiteCodes.includes(codeOf(error) ?? codes.retry)
}

/** Is true of a validator that has yet to be upgraded. The others may have been. */
export const lacksMethod = (error: unknown) => codeOf(error) === -32601

/** Reports whether an error is a validator's own, and not a gateway's. */
export function fromValidator(error: unknown): boolean {
  return definite(error) || codeOf(error) === codes.retry || codeOf(error) === codes.internal
}
