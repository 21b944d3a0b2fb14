// What Belay says of the network and of single blocks. docs/using/api.md describes each field.
import type { Hash } from 'viem'
import type { Block, Chain, ChainBlock, Halt, Level, Notice, Rebuild } from './wire.js'

export type Standing = 'live' | 'rolled-back' | 'invalid' | 'unknown'

/** The block, perhaps of another chain, that keeps a block from its next level, and what that block lacks. */
export type Waiting = { for: 'receipts' | 'source' | 'posting' | 'finality' | 'hashing'; chainID: bigint; number: bigint; namedBy?: ChainBlock }

/** A block by its number or its hash, or the head at a level. */
export type BlockQuery = { chainID: Chain; block: bigint | Hash | Level }

export type BlockReport = ChainBlock & {
  status: Standing
  /** Go by this, and not by `live`. It is left out while the validator cannot vouch for it. */
  level?: Level
  parentHash?: Hash
  timestamp?: bigint
  /** The settlement block that a cross-safe or finalized level rests on. */
  settlement?: Block
  waiting?: Waiting
  /** For each other chain, the highest unposted block that this one depends on. It is left out until that is known. */
  unpostedSources?: ChainBlock[]
  cause?: Notice['cause']
  /** The blocks from an invalid one back to the first cause. */
  path?: ChainBlock[]
  detail?: string
  /** The notice that undid it. */
  notice?: bigint
  /** The other blocks that have had this number. */
  replaced?: Block[]
}

/** How a chain, or settlement, is being followed. */
export type Source = {
  chainID: bigint
  silent: boolean
  agree: bigint
  nodes?: { name: string; sequencer?: boolean; state: string; cause?: string; head: Block | null; lagBlocks: bigint; replacement?: Block }[]
  problems?: { kind: string; detail?: string; block?: Block }[]
}

export type ChainStatus = Source & {
  name?: string
  /** A head is null if the validator cannot vouch for it. */
  heads: Record<Level, Block | null>
  /** The highest settled block. The chain's next batch must extend it. */
  posted: Block | null
  /** A higher block may be posted, on settlement or by nodes that are yet to be read. */
  mayHavePostedMore?: boolean
  rebuild: Rebuild | null
  abandoned?: boolean
  retired?: boolean
  waitsFor?: Waiting
}

export type Trouble = {
  kind: string
  warning?: boolean
  chainID?: bigint
  name?: string
  haltNumber?: bigint
  since: string
  text: string
  holdsUp?: bigint[]
  /** In a summary, the chains of a group. */
  chainIDs?: bigint[]
  advice: string
}

export type Status = {
  chains: ChainStatus[]
  settlement: Source & { head: Block | null; finalized: Block | null }
  halts: Halt[]
  /** The latest notice. */
  notice: bigint
  oldestNotice?: bigint
  /** The cluster has been restored, and shows no heads until an operator confirms its chains. */
  awaitsConfirmation?: boolean
  /** Who reads a chain through nodes of its own. With no `validator`, the voters' files differ, and each does. */
  overrides?: { validator?: string; chainIDs: bigint[] }[]
  /** All that is wrong, gravest first. */
  diagnosis?: Trouble[]
  /** The same, with one entry for each group of troubles that began together. It is absent if there is no group. */
  summary?: Trouble[]
}

export type Member = { name: string; peer: string; rpc?: string; voter: boolean; alive: boolean; applied: bigint; version?: string; slow?: boolean }

/** One validator, and the cluster as it sees it. */
export type NodeReport = { name: string; cluster: string; version: string; ready: boolean; problem?: string; applied: bigint; leader: string; members: Member[] }

/** The last state that a quorum confirmed, and what is wrong now. Without `asOf`, the status has only its diagnosis. */
export type LastKnown = { stale: true; asOf?: string; status: Status; halts: Halt[]; notices: Notice[] }

/** How a cascade went. All but the notices is what one validator saw, and `lost` names the parts that it may not have whole. */
export type Incident = {
  notices: Notice[]
  validator: string
  doubt?: { at: string; sign: 'nodes-left' | 'recorded' | 'unmatched' }
  noticedAt?: string
  waits: { kind: string; chainID?: bigint; text: string; since: string; until?: string }[]
  rebuilds: { chainID: bigint; rebuildOn: Block; rebuiltAt?: string; crossUnsafeAt?: string }[]
  lost?: ('doubt' | 'waits' | 'rebuilds')[]
}
