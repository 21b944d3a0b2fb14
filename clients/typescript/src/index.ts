// A viem client for a cluster of Belay's validators. It fails closed: where it has no answer,
// it gives the verdict retry, and tells a sequencer to leave messages out.
import { createClient, createTransport, type EIP1193RequestFn, type Hash, rpcSchema, type Transport } from 'viem'
import { getActs } from './admin.js'
import { announce, type Rewind } from './announce.js'
import { type BlocksQuery, type FollowBlocks, followBlocks, getBlockEvents } from './blocks.js'
import { check } from './check.js'
import { Cluster, type Options } from './cluster.js'
import type { BlockOutcome, WaitForBlock } from './crowd.js'
import { type FollowHeads, followHeads } from './heads.js'
import { type FollowLogs, followLogs } from './logs.js'
import { announceLost, type Lost } from './lost.js'
import { type FollowNotices, followNotices, type FollowRebuilds, followRebuilds } from './notices.js'
import type { BlockQuery, BlockReport, Incident, LastKnown, NodeReport, Status } from './reports.js'
import { type ChainExposure, getRoutes, type NamedRoute, type Route, type RouteRequest, type RouteStatus, setRoute, type Threat } from './routes.js'
import { beforeSeal, type Declaration, declareLinks, type Draft, gate } from './seal.js'
import { type FoundTransaction, type ListUndone, listUndone, type TransactionReport, type WaitForLevel, waitForLevel } from './transactions.js'
import { type Chain, type Check, decode, type Fall, type Halt, type Notice } from './wire.js'

export { type Act, type Admin, createBelayAdmin, type Key } from './admin.js'
export { inboxAddress, toAccessList } from './accesslist.js'
export { SentBlocks } from './announce.js'
export { isRefusal } from './change.js'
export { BlockDraft } from './draft.js'
export { BehindError } from './lost.js'
export { codeOf, codes, toMessage } from './wire.js'
export type { AnnounceReply, Answer, Block, Chain, ChainBlock, Check, Fall, Gate, Halt, Level, Message, Notice, Rebuild } from './wire.js'
export type { Decision, Declaration, Draft } from './seal.js'
export type { InvalidReason, RetryReason } from './wire.js'
export type * from './reports.js'
export type { Delivery, FoundTransaction, ListUndone, MessageReport, TransactionReport, UndonePage, WaitForLevel } from './transactions.js'
export type { BlockEvent } from './blocks.js'
export type { LogsEvent } from './logs.js'
export type { BlockOutcome, WaitForBlock, BlocksQuery, FollowBlocks, FollowLogs }
export type { HeadsUpdate } from './heads.js'
export type { ChainExposure, FollowHeads, NamedRoute, Route, RouteRequest, RouteStatus, Threat }
export type { FollowNotices, FollowRebuilds, Lost, Options, Rewind }

/** Belay's actions, for `extend` on any viem client. They go to the validators at `urls`, and not through that client's transport. */
export function belayActions(urls: string[], options?: Options) {
  const cluster = new Cluster(urls, options)
  return () => actions(cluster)
}

/** Without this, viem's types would let `request` call only Ethereum's methods. */
type AnyMethod = [{ Method: string; Parameters?: any; ReturnType: unknown }]

/** A viem client with Belay's actions. Its `request` calls any other method of the API, with the same failover. */
export function createBelayClient(urls: string[], options?: Options) {
  const cluster = new Cluster(urls, options)
  const request = (({ method, params }) => cluster.call(method, params)) as EIP1193RequestFn
  const transport: Transport = () => createTransport({ key: 'belay', name: 'Belay', type: 'belay', request, retryCount: 0 })
  return createClient({ transport, rpcSchema: rpcSchema<AnyMethod>() }).extend(() => actions(cluster))
}

function actions(cluster: Cluster) {
  return {
    /** Asks whether messages may be included. It throws only if a validator refuses the request's shape. */
    check: (question: Check) => check(cluster, question),
    /** The one call that a sequencer makes before it seals a block. It never throws. */
    beforeSeal: (draft: Draft) => beforeSeal(cluster, draft),
    /** Returns what `beforeSeal` interprets. */
    getGate: ({ chainID, sources }: { chainID: bigint; sources?: bigint[] }) => gate(cluster, chainID, sources),
    /**
     * Tells Belay that the sequencer has dropped some blocks, and returns what became of them. It needs that chain's key.
     * The client numbers a chain's announcements, and sends one at a time.
     */
    announce: (rewind: Rewind) => announce(cluster, rewind),
    /** Is `announce`, without the reply. */
    announceRewind: async (rewind: Rewind): Promise<void> => void (await announce(cluster, rewind)),
    /**
     * Announces the blocks that Belay has of a chain, and that its sequencer has lost in a crash, and returns them if there are any.
     * Call it as the sequencer starts: after its node has recovered all that it will, and before it builds.
     * After a `BehindError`, let the node catch up, and call it again. After another error, build only if the node will recover no more.
     */
    announceLost: (lost: Lost) => announceLost(cluster, lost),
    /** Tells Belay which blocks a block that has just been published consumes from. It needs that chain's key, and no second try. */
    declareLinks: (declaration: Declaration) => declareLinks(cluster, declaration),
    /** Returns a page of what operators have done, newest first. `createBelayAdmin` gives the reasons too. */
    getActs: ({ before }: { before?: bigint } = {}) => getActs(cluster, before),
    /** Returns what a validator calls settlement, and then each chain. */
    getChains: async () => decode<{ chainID: bigint; name?: string }[]>(await cluster.call('belay_chains')),
    /** Returns each chain's heads, the halts in force, the latest notice's number, and all that is wrong. */
    getStatus: async () => decode<Status>(await cluster.call('belay_status')),
    /** Returns what one validator last knew, and what is wrong. It needs no quorum, and is only for people. */
    getLastKnown: async () => decode<LastKnown>(await cluster.call('belay_lastKnown')),
    /** Returns what one validator knows of itself and of each member, with their versions. It needs no quorum. */
    getNode: async () => decode<NodeReport>(await cluster.call('belay_node')),
    /** Returns the record of halts, with those that have been resumed. */
    getHalts: async () => decode<Halt[]>(await cluster.call('belay_halts')),
    /** Says where a block stands, and why. */
    getBlockReport: async ({ chainID, block }: BlockQuery) => decode<BlockReport>(await cluster.call('belay_block', [chainID, block])),
    /** Says what a rollback of a block would undo. */
    getExposure: async ({ chainID, number }: { chainID: Chain; number: bigint }) =>
      decode<{ chains: Fall[] }>(await cluster.call('belay_exposure', [chainID, number])),
    /** Says where a transaction stands, with up to 100 of its messages and their deliveries. */
    getTransactionReport: async ({ chainID, hash, skip }: { chainID: Chain; hash: Hash; skip?: bigint }) =>
      decode<TransactionReport>(await cluster.call('belay_transaction', skip ? [chainID, hash, skip] : [chainID, hash])),
    /**
     * Returns once a block or a transaction has reached a level, or has been undone: `status` says which. It waits through the
     * loss of validators, and throws when the signal aborts.
     *
     * Give a receipt's `block` if you can: that reads no node, and all such waits share one call for each chain and level.
     * Given a transaction's `hash`, it returns the whole report, and waits for one that is in no block yet. That reads the
     * chain's nodes, which are rationed to a few users at a time.
     *
     * An undone transaction can return, and be finalized, until another with its nonce is final. To wait for that, give its
     * `hash` and `onUndone`.
     */
    waitForLevel: ((waiting: WaitForLevel | WaitForBlock) => waitForLevel(cluster, waiting)) as {
      (waiting: WaitForBlock): Promise<BlockOutcome>
      (waiting: WaitForLevel): Promise<FoundTransaction>
    },
    /** Yields every page of the transactions that a notice undid. Look at each page's `incomplete`. */
    listUndone: (listing: ListUndone) => listUndone(cluster, listing),
    /** Returns the next few notices after a number. There are more until it returns none. */
    getNotices: async ({ after }: { after: bigint }) => decode<Notice[]>(await cluster.call('belay_notices', [after])),
    /** Tells how the cascade of a notice went, as far as the validator that answers remembers. */
    getIncident: async ({ notice }: { notice: bigint }) => decode<Incident>(await cluster.call('belay_incident', [notice])),
    /** Is `getNotices`, for those that are kept from before a restore. They are history, and no orders. */
    getFormerNotices: async ({ after }: { after: bigint }) => decode<Notice[]>(await cluster.call('belay_formerNotices', [after])),
    /**
     * Calls `onNotice` with every notice after a number: in order, once each, and one at a time, whichever validators
     * come and go. It returns when the signal aborts. It throws if the handler does, if the cursor is too old, or if the
     * cluster has lost the last notice that was handled.
     */
    followNotices: (following: FollowNotices) => followNotices(cluster, following),
    /**
     * Calls `onRebuild` with the rebuild that a chain owes: at the start, after each notice that touches it, and every second while it is owed.
     * One that was obeyed may come again, so rewind only if `firstReplaced` is still on the branch.
     */
    followRebuilds: (following: FollowRebuilds) => followRebuilds(cluster, following),
    /**
     * Calls `onHeads` with each chain's heads and the halts: as they are now, and then as they change, whichever validators come and go.
     * A slow handler skips updates. It returns when the signal aborts. It throws if the handler does, or the chain is unknown.
     */
    followHeads: (following: FollowHeads) => followHeads(cluster, following),
    /** Returns the next few events of a chain's blocks at a level. There are more until it returns none. */
    getBlockEvents: (query: BlocksQuery) => getBlockEvents(cluster, query),
    /**
     * Calls `onEvent` with each event of a chain's blocks at a level: in order, once each, and one at a time, whichever validators
     * come and go. It returns when the signal aborts. It throws if the handler does, or if Belay cannot place the cursor.
     */
    followBlocks: (following: FollowBlocks) => followBlocks(cluster, following),
    /** Is `followBlocks`, with each block's logs from a node. It also throws once that node has given nothing for a minute. */
    followLogs: (following: FollowLogs) => followLogs(cluster, following),
    /** Lists each route that has a setting, and each pair of chains with exposed messages. Given a route, it lists that one alone. */
    getRoutes: (only?: NamedRoute) => getRoutes(cluster, only),
    /** Demands a level or an age of the messages to a chain, with that chain's key. What an operator has set still applies, if that is higher. */
    setRoute: (request: RouteRequest & { to: Chain }) => setRoute(cluster, request, { own: true }),
    /** Lists the other chains whose rollback would reach a chain now, the shallowest first. */
    getThreats: async ({ chainID }: { chainID: Chain }) => decode<Threat[]>(await cluster.call('belay_threats', [chainID])),
    /** Says what each chain's rollback or silence would cost the others now, the costliest first. */
    getExposures: async () => decode<ChainExposure[]>(await cluster.call('belay_exposures', [])),
  }
}
