// An exchange's deposit watcher. It credits each ERC-20 transfer to an account once that has reached a level, and
// withdraws the credit if it falls. It can be killed at any time, and goes on from its ledger.
//
//   BELAY=http://VALIDATOR:9650,http://ANOTHER:9650 node deposits.js CHAIN_URL TOKEN ACCOUNT LEVEL LEDGER_FILE
import { createPublicClient, decodeEventLog, encodeEventTopics, erc20Abi, http } from 'viem'
import { belay, fromNow, obey, openLedger } from './ledger.js'

const [chainURL, token, account, minLevel, path] = process.argv.slice(2)
const node = createPublicClient({ transport: http(chainURL) })
const chainID = BigInt(await node.getChainId())
const [credits, save] = await openLedger(path, () => fromNow(chainID, minLevel))

function creditOf(log) {
  const { from, value } = decodeEventLog({ abi: erc20Abi, ...log }).args
  return { from, value, transaction: log.transactionHash }
}

const total = () => credits.entries.reduce((sum, { value }) => sum + value, 0n)
console.log(`the total is ${total()} at block ${credits.cursor.number}`)

await belay.followLogs({
  chainID,
  minLevel,
  cursor: credits.cursor,
  node,
  address: token,
  topics: encodeEventTopics({ abi: erc20Abi, eventName: 'Transfer', args: { to: account } }),
  onEvent(event) {
    const { came, went } = obey(credits, event, creditOf)
    save()
    for (const { value, transaction } of went) console.log(`notice ${event.notice} withdrew ${value} of ${transaction}`)
    for (const { value, transaction } of came) console.log(`credited ${value} of ${transaction}`)
    if (came.length + went.length > 0) console.log(`the total is ${total()} at block ${credits.cursor.number}`)
  },
})
