// A relayer for one route. It follows both chains, and delivers each message that stands and has no delivery that
// stands. So it delivers again if only the destination rolls back. It can be killed at any time, and goes on from its ledger.
//
//   BELAY=http://VALIDATOR:9650,... PRIVATE_KEY=0x... node relayer.js SOURCE_URL BRIDGE DESTINATION_URL LEDGER_FILE
//
// Give it an account of its own. Your contract must still refuse a second delivery, as anyone may relay.
import { setTimeout as sleep } from 'node:timers/promises'
import { createPublicClient, createWalletClient, decodeEventLog, encodeAbiParameters, encodeEventTopics, http, parseAbi, publicActions } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { inboxAddress, toAccessList, toMessage } from '../../clients/typescript/dist/src/index.js'
import { belay, fromNow, obey, openLedger } from './ledger.js'

const abi = parseAbi([
  'event Sent(uint256 indexed to, string text)', // Put your bridge's event here.
  'event ExecutingMessage(bytes32 indexed payloadHash, (address origin, uint256 blockNumber, uint256 logIndex, uint256 timestamp, uint256 chainID) identifier)',
])

// Put a call of your bridge's contract here. This suits only the tests' inbox, which logs what it is sent.
function callFor(message) {
  const data = encodeAbiParameters(abi[1].inputs, [message.payloadHash, message.identifier])
  return { to: inboxAddress, data, accessList: [{ address: inboxAddress, storageKeys: toAccessList(message) }] }
}

const [sourceURL, bridge, destinationURL, path] = process.argv.slice(2)
const account = privateKeyToAccount(process.env.PRIVATE_KEY)
const source = createPublicClient({ transport: http(sourceURL) })
const destination = createWalletClient({ account, transport: http(destinationURL) }).extend(publicActions)
const [from, to] = [BigInt(await source.getChainId()), BigInt(await destination.getChainId())]

// The destination's cursor is taken first, so that no delivery of a later message lies behind it.
const [{ delivered, sent }, save] = await openLedger(path, async () => ({
  delivered: await fromNow(to, 'local-unsafe'),
  sent: await fromNow(from, 'cross-unsafe'),
}))

const idOf = ({ identifier: i, payloadHash }) => `${i.blockNumber}/${i.logIndex}/${i.timestamp}/${payloadHash}`
const nameOf = ({ message: { identifier } }) => `log ${identifier.logIndex} of block ${identifier.blockNumber}`

function follow(list, what, query, messageOf) {
  function onEvent(event) {
    const { came, went } = obey(list, event, (log) => messageOf(log, event.timestamp))
    save()
    for (const entry of went) console.log(`notice ${event.notice} undid the ${what} of ${nameOf(entry)}`)
    for (const entry of came) console.log(`saw the ${what} of ${nameOf(entry)}`)
  }
  return belay.followLogs({ ...query, cursor: list.cursor, onEvent })
}

function deliveryOf(log) {
  const message = decodeEventLog({ abi, ...log }).args
  const isOurs = message.identifier.chainID === from && message.identifier.origin.toLowerCase() === bridge.toLowerCase()
  return isOurs ? { message } : undefined
}

/** For each nonce that is not yet spent, what was last sent with it. */
const attempts = new Map()

// The nonce and the deliveries are both as of the cursor. So a message gets the same nonce after a restart, or if the cursor trails.
async function deliverAll() {
  const done = new Set(delivered.entries.map(({ message }) => idOf(message)))
  const due = sent.entries.filter(({ message, expired }) => !expired && !done.has(idOf(message)))
  if (due.length === 0) return attempts.clear()
  const first = Number(await destination.request({ method: 'eth_getTransactionCount', params: [account.address, { blockHash: delivered.cursor.hash }] }))
  const spent = await destination.getTransactionCount({ address: account.address })
  for (const nonce of attempts.keys()) if (nonce < spent) attempts.delete(nonce)
  for (const [k, entry] of due.slice(0, 64).entries()) {
    if (first + k >= spent) await deliver(entry, first + k)
    if (entry.expired) return // The next message takes its nonce.
  }
}

async function deliver(entry, nonce) {
  // A stream knows nothing of halts and routes. And a message may expire while its delivery waits in the pool.
  const executing = { chainID: to, timestamp: BigInt(Math.max(Math.floor(Date.now() / 1000), Number(entry.message.identifier.timestamp))) }
  const answer = await belay.check({ messages: [entry.message], minLevel: 'cross-unsafe', executing })
  if (answer.reason === 'expired') return giveUp(entry)
  const last = attempts.get(nonce)
  const inPool = last && (await destination.request({ method: 'eth_getTransactionByHash', params: [last.hash] }))
  if (inPool && last.id === idOf(entry.message)) return
  if (answer.verdict !== 'valid') throw new Error(`${nameOf(entry)} is ${answer.verdict}: ${answer.reason ?? answer.error.message}`)
  const fees = await destination.estimateFeesPerGas()
  // The pool may hold the delivery of a message that has fallen, and gives up its nonce only for a higher fee.
  // That one may have been raised many times. So only the account's funds, and the node's own cap, bound the fee.
  for (let percent = 100n; ; percent += percent / 4n) {
    const raise = (fee) => ((fee + 1n) * percent) / 100n
    const raised = { maxFeePerGas: raise(fees.maxFeePerGas), maxPriorityFeePerGas: raise(fees.maxPriorityFeePerGas) }
    const signed = await account.signTransaction({ ...callFor(entry.message), ...raised, chainId: Number(to), nonce, gas: 200_000n })
    const hash = await destination.sendRawTransaction({ serializedTransaction: signed }).catch((error) => {
      if (!/underpriced|already known/.test(error.details)) throw error
    })
    if (!hash) continue
    attempts.set(nonce, { id: idOf(entry.message), hash })
    return console.log(`delivering ${nameOf(entry)} in ${hash}`)
  }
}

/**
 * The message stays in the ledger, as its sender may be owed a refund. A block with an earlier timestamp can still deliver it.
 * So refund it only once the destination has finalized a block that is past its expiry, with no delivery.
 */
function giveUp(entry) {
  entry.expired = true
  save()
  console.log(`${nameOf(entry)} has expired, and is passed over`)
}

const awaited = new WeakSet()

/** Forgets each transfer once its delivery is final. */
function forgetFinal() {
  const ids = new Set(sent.entries.map(({ message }) => idOf(message)))
  for (const delivery of delivered.entries.filter((entry) => ids.has(idOf(entry.message)) && !awaited.has(entry))) {
    awaited.add(delivery)
    belay.waitForLevel({ chainID: to, block: delivery.block, minLevel: 'finalized' }).then(({ status }) => {
      if (status !== 'live') return
      for (const list of [sent, delivered]) list.entries = list.entries.filter(({ message }) => idOf(message) !== idOf(delivery.message))
      save()
      console.log(`the transfer of ${nameOf(delivery)} is final`)
    })
  }
}

async function keepDelivering() {
  for (let said; ; await sleep(200)) {
    forgetFinal()
    const trouble = await deliverAll().catch((error) => error.details ?? error.message)
    if (trouble && trouble !== said) console.log(`waiting: ${trouble}`)
    said = trouble
  }
}

console.log(`relaying from block ${sent.cursor.number}`)
const sending = { chainID: from, minLevel: 'cross-unsafe', node: source, address: bridge, topics: encodeEventTopics({ abi, eventName: 'Sent', args: { to } }) }
const delivering = { chainID: to, minLevel: 'local-unsafe', node: destination, address: inboxAddress, topics: encodeEventTopics({ abi, eventName: 'ExecutingMessage' }) }
await Promise.all([
  follow(sent, 'sending', sending, (log, timestamp) => ({ message: toMessage(log, { chainID: from, timestamp }) })),
  follow(delivered, 'delivery', delivering, deliveryOf),
  keepDelivering(),
])
