# What rpc.discover returns. Tests hold it against the methods served, and against testdata/*.txt.
openrpc: 1.3.2
info:
  title: Belay
  version: "1"
  description: >-
    Methods tagged admin are served only on the admin listener, behind a JWT. Error -321401 means
    that this validator cannot vouch for an answer now: ask again, or ask another.

methods:
  - name: belay_check
    summary: May these messages be included, and how safe are they? Several are valid only together.
    paramStructure: by-position
    params: [{ name: check, required: true, schema: { $ref: "#/components/schemas/Check" } }]
    result: { name: answer, schema: { $ref: "#/components/schemas/Answer" } }
  - name: belay_gate
    summary: All that a sequencer must know before it seals a block.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - { name: sources, schema: { type: array, items: { $ref: "#/components/schemas/ChainID" } } }
    result:
      name: gate
      schema:
        type: object
        properties:
          notice: { $ref: "#/components/schemas/Quantity" }
          sourcesNotice:
            description: The latest notice that touches any of the sources or, with none given, the latest of all.
            $ref: "#/components/schemas/Quantity"
          halts: { $ref: "#/components/schemas/Halts" }
          rebuild: { $ref: "#/components/schemas/Rebuild" }
          lastAnnouncement:
            description: The highest number that the chain has given an announcement, or 0x0.
            $ref: "#/components/schemas/Quantity"
          doubt:
            description: The first block that a notice will probably replace soon, of this chain and of each source. It is only a warning.
            type: array
            items: { $ref: "#/components/schemas/ChainBlock" }
          routes:
            description: The levels and ages that are demanded of messages to this chain.
            type: array
            items:
              type: object
              properties:
                from: { $ref: "#/components/schemas/ChainID" }
                to: { $ref: "#/components/schemas/ChainID" }
                minLevel: { $ref: "#/components/schemas/Level" }
                minAge: { $ref: "#/components/schemas/Quantity" }
  - name: belay_setRoute
    summary: A chain demands a level or an age of the messages to it. It needs the key of the chain "to", and cannot lower what an operator has set.
    paramStructure: by-position
    params:
      - { name: request, required: true, schema: { $ref: "#/components/schemas/RouteRequest" } }
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: belay_announceRewind
    summary: A sequencer names the blocks that it has dropped. It needs that chain's key as a bearer token, and is safe to repeat.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - { name: first, required: true, schema: { $ref: "#/components/schemas/Block" } }
      - { name: last, required: true, schema: { $ref: "#/components/schemas/Block" } }
      - name: options
        required: true
        schema:
          type: object
          required: [number]
          properties:
            number:
              description: Higher than the gate's lastAnnouncement. Otherwise the call does nothing.
              $ref: "#/components/schemas/Quantity"
            unsent: { type: boolean, description: "None of the blocks was given to the batcher, or will be." }
    result:
      name: reply
      schema:
        type: object
        properties:
          outcome: { type: string, enum: [rolled-back, posted, built-upon, passed] }
          notice: { $ref: "#/components/schemas/Quantity" }
          lastAnnouncement: { $ref: "#/components/schemas/Quantity" }
    errors: [{ code: -32012, message: the caller lacks the chain's key }]
  - name: belay_declareLinks
    summary: A sequencer names the blocks that its new block consumes from. It needs that chain's key as a bearer token. It returns once that is recorded or can no longer matter, and otherwise says retry.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - name: declaration
        required: true
        schema:
          type: object
          properties:
            block: { $ref: "#/components/schemas/Block" }
            messages: { $ref: "#/components/schemas/Quantity" }
            links: { type: array, items: { $ref: "#/components/schemas/ChainBlock" } }
            nextNotice:
              description: The first notice that the sequencer had not seen at the seal. If that or a later one undoes a link, the block is invalid at once.
              $ref: "#/components/schemas/Quantity"
    result: { $ref: "#/components/contentDescriptors/nothing" }
    errors: [{ code: -32012, message: the caller lacks the chain's key }]
  - name: belay_rebuildRecord
    summary: What a chain's agents have agreed about its latest rebuild.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
    result: { name: record, schema: { $ref: "#/components/schemas/RebuildRecord" } }
  - name: belay_setRebuildRecord
    summary: An agent changes that record. It needs that chain's key as a bearer token, and is refused if another change came first.
    paramStructure: by-position
    params:
      - { name: change, required: true, schema: { $ref: "#/components/schemas/RebuildRecordChange" } }
    result: { $ref: "#/components/contentDescriptors/nothing" }
    errors: [{ code: -32012, message: the caller lacks the chain's key }]
  - name: belay_status
    summary: Each chain's head at each level. A head that cannot be vouched for is null.
    params: []
    result: { name: status, schema: { $ref: "#/components/schemas/Status" } }
  - name: belay_lastKnown
    summary: The last state that a quorum confirmed, and what is wrong now. It needs no quorum, and promises nothing.
    params: []
    result:
      name: known
      schema:
        type: object
        properties:
          stale: { const: true }
          asOf: { type: string, format: date-time, description: Absent if the validator has no state to show. }
          status: { $ref: "#/components/schemas/Status" }
          halts: { $ref: "#/components/schemas/Halts" }
          notices: { type: array, items: { $ref: "#/components/schemas/Notice" } }
  - name: belay_block
    summary: A block's level and what it waits for, or why it is invalid. The chain may be settlement.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - name: block
        description: A number, a hash, or a level for the chain's head there.
        required: true
        schema: { anyOf: [{ $ref: "#/components/schemas/Quantity" }, { $ref: "#/components/schemas/Hash" }, { $ref: "#/components/schemas/Level" }] }
    result: { name: report, schema: { $ref: "#/components/schemas/BlockReport" } }
  - name: belay_blocks
    summary: The next events of one chain's blocks at one level, 256 at most. With none, the cursor is the head.
    paramStructure: by-position
    params: [{ name: request, required: true, schema: { $ref: "#/components/schemas/BlocksRequest" } }]
    result: { name: events, schema: { type: array, items: { $ref: "#/components/schemas/BlockEvent" } } }
    errors: [{ code: -32010, message: the cursor cannot be placed }]
  - name: belay_awaitBlocks
    summary: Waits until any of some blocks has reached a level or has been undone, and lists those that have. It reads no node.
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [chainID, minLevel, blocks]
          properties:
            chainID: { $ref: "#/components/schemas/ChainIDOrName" }
            minLevel: { $ref: "#/components/schemas/Level" }
            blocks: { type: array, minItems: 1, maxItems: 1024, items: { $ref: "#/components/schemas/Block" } }
            wait:
              description: How many milliseconds to wait for the first outcome. At most 3,000 count.
              anyOf: [{ type: integer, minimum: 0 }, { $ref: "#/components/schemas/Quantity" }]
    result: { name: outcomes, schema: { type: array, items: { $ref: "#/components/schemas/BlockOutcome" } } }
  - name: belay_transaction
    summary: The messages that a transaction sent or consumed, up to 100, each with its level or the notice that undid it.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - { name: hash, required: true, schema: { $ref: "#/components/schemas/Hash" } }
      - name: options
        description: A quantity is short for options with only that skip.
        schema:
          anyOf:
            - $ref: "#/components/schemas/Quantity"
            - type: object
              properties:
                skip: { $ref: "#/components/schemas/Quantity" }
                minLevel: { $ref: "#/components/schemas/Level" }
                wait:
                  description: How many milliseconds to wait for minLevel, or for the transaction to be undone. At most 3,000 count.
                  anyOf: [{ type: integer, minimum: 0 }, { $ref: "#/components/schemas/Quantity" }]
    result: { name: report, schema: { $ref: "#/components/schemas/TransactionReport" } }
  - name: belay_undone
    summary: A page of the transactions that a notice undid.
    paramStructure: by-position
    params:
      - { name: notice, required: true, schema: { $ref: "#/components/schemas/Quantity" } }
      - { name: cursor, description: The last page's next., schema: { $ref: "#/components/schemas/UndoneCursor" } }
    result: { name: page, schema: { $ref: "#/components/schemas/UndonePage" } }
  - name: belay_exposure
    summary: What a rollback of a block would undo. It changes nothing.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - { name: number, required: true, schema: { $ref: "#/components/schemas/Quantity" } }
    result: { name: exposure, schema: { $ref: "#/components/schemas/Exposure" } }
  - name: belay_exposures
    summary: What other chains have built on each chain's unposted blocks, the costliest first.
    params: []
    result:
      name: exposures
      schema:
        type: array
        items:
          type: object
          properties:
            chainID: { $ref: "#/components/schemas/ChainID" }
            unposted: { $ref: "#/components/schemas/Quantity" }
            dependentChains: { $ref: "#/components/schemas/Quantity" }
            dependentBlocks: { $ref: "#/components/schemas/Quantity" }
            dependentMessages: { $ref: "#/components/schemas/Quantity" }
  - name: belay_threats
    summary: The other chains on whose unposted blocks a chain depends, at any distance. The shallowest rollback that would reach it comes first.
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
    result:
      name: threats
      schema:
        type: array
        items:
          type: object
          properties:
            chainID: { $ref: "#/components/schemas/ChainID" }
            depth: { $ref: "#/components/schemas/Quantity" }
            age: { $ref: "#/components/schemas/Quantity" }
            dependentBlocks: { $ref: "#/components/schemas/Quantity" }
            dependentMessages: { $ref: "#/components/schemas/Quantity" }
  - name: belay_routes
    summary: Each route that has a setting, and each pair of chains with exposed messages, the most exposed first.
    paramStructure: by-position
    params:
      - name: only
        description: Lists this route alone. An end that is left out means every chain.
        schema:
          type: object
          properties: { from: { $ref: "#/components/schemas/ChainIDOrName" }, to: { $ref: "#/components/schemas/ChainIDOrName" } }
    result:
      name: routes
      schema:
        type: array
        items:
          type: object
          properties:
            from: { $ref: "#/components/schemas/ChainID" }
            to: { $ref: "#/components/schemas/ChainID" }
            minLevel: { $ref: "#/components/schemas/Level" }
            minAge: { $ref: "#/components/schemas/Quantity" }
            exposed: { $ref: "#/components/schemas/Quantity" }
            changes: { $ref: "#/components/schemas/Quantity" }
            setting: { $ref: "#/components/schemas/RouteSetting" }
            ownChanges: { $ref: "#/components/schemas/Quantity" }
            ownSetting: { $ref: "#/components/schemas/RouteSetting" }
  - name: belay_notices
    summary: Up to 64 notices after a cursor. Ask again until there are none.
    paramStructure: by-position
    params: [{ name: after, schema: { $ref: "#/components/schemas/Quantity" } }]
    result: { name: notices, schema: { type: array, items: { $ref: "#/components/schemas/Notice" } } }
    errors: [{ code: -32010, message: the notices after the cursor are no longer all kept }]
  - name: belay_incident
    summary: How a notice's cascade went, from its first doubt until the chains had rebuilt. All but the notices is one validator's own memory.
    paramStructure: by-position
    params: [{ name: notice, required: true, schema: { $ref: "#/components/schemas/Quantity" } }]
    result:
      name: incident
      schema:
        type: object
        properties:
          notices: { type: array, items: { $ref: "#/components/schemas/Notice" } }
          validator: { type: string }
          doubt:
            type: object
            properties:
              at: { type: string, format: date-time }
              sign: { enum: [nodes-left, recorded, unmatched] }
          noticedAt: { type: string, format: date-time }
          waits:
            type: array
            items:
              type: object
              properties:
                kind: { type: string }
                chainID: { $ref: "#/components/schemas/ChainID" }
                text: { type: string }
                since: { type: string, format: date-time }
                until: { type: string, format: date-time }
          rebuilds:
            type: array
            items:
              type: object
              properties:
                chainID: { $ref: "#/components/schemas/ChainID" }
                rebuildOn: { $ref: "#/components/schemas/Block" }
                rebuiltAt: { type: string, format: date-time }
                crossUnsafeAt: { type: string, format: date-time }
          lost: { type: array, items: { enum: [doubt, waits, rebuilds] } }
  - name: belay_formerNotices
    summary: Up to 64 of the notices that are kept from before a restore, or another leap of the numbers. They are history, and no orders.
    paramStructure: by-position
    params: [{ name: after, schema: { $ref: "#/components/schemas/Quantity" } }]
    result: { name: notices, schema: { type: array, items: { $ref: "#/components/schemas/Notice" } } }
  - name: belay_subscribe
    summary: Over a WebSocket, pushes each notice or BlockEvent after a cursor, or a HeadsUpdate at each change, as a belay_subscription notification.
    paramStructure: by-position
    params: &subscribeParams
      - { name: topic, required: true, schema: { enum: [notices, heads, blocks] } }
      - name: afterOrChainID
        description: For notices, the cursor, which is the latest notice by default. For heads, the one chain to list. For blocks, the request.
        schema:
          anyOf:
            - $ref: "#/components/schemas/Quantity"
            - $ref: "#/components/schemas/ChainIDOrName"
            - $ref: "#/components/schemas/BlocksRequest"
      - { name: chainID, description: Leaves every other chain out of each notice., schema: { $ref: "#/components/schemas/ChainIDOrName" } }
    result: { name: subscription, schema: { type: string } }
    errors: [{ code: -32010, message: the cursor cannot be served }]
  - name: belay_unsubscribe
    summary: Ends a subscription.
    paramStructure: by-position
    params: [{ name: subscription, required: true, schema: { type: string } }]
    result: { name: ended, schema: { type: boolean } }
  - name: eth_subscribe
    summary: belay_subscribe for libraries that can subscribe only by this name. Its notifications are eth_subscription.
    paramStructure: by-position
    params: *subscribeParams
    result: { name: subscription, schema: { type: string } }
    errors: [{ code: -32010, message: the cursor cannot be served }]
  - name: eth_unsubscribe
    summary: Another name for belay_unsubscribe.
    paramStructure: by-position
    params: [{ name: subscription, required: true, schema: { type: string } }]
    result: { name: ended, schema: { type: boolean } }
  - name: belay_halts
    summary: Every halt there has been, with its resume.
    params: []
    result: { name: halts, schema: { $ref: "#/components/schemas/Halts" } }
  - name: belay_node
    summary: What this validator knows of itself and its peers. It needs no quorum, and promises nothing.
    params: []
    result: { name: node, schema: { $ref: "#/components/schemas/Node" } }
  - name: rpc.discover
    summary: This document.
    params: []
    result: { name: document, schema: {} }

  - name: admin_halt
    summary: Stops valid answers, and returns the halt's number once it is durable. The same key gives the same halt, and with after, never a second.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          properties:
            reason: { type: string }
            chainID: { $ref: "#/components/schemas/ChainIDOrName" }
            from: { $ref: "#/components/schemas/ChainIDOrName" }
            to: { $ref: "#/components/schemas/ChainIDOrName" }
            by: { type: string }
            key: { type: string }
            after: { $ref: "#/components/schemas/Quantity" }
    result: { name: halt, schema: { $ref: "#/components/schemas/Quantity" } }
  - name: admin_haltRoute
    summary: The same as admin_halt, under a name that a validator with no routes refuses.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          properties:
            reason: { type: string }
            chainID: { $ref: "#/components/schemas/ChainIDOrName" }
            from: { $ref: "#/components/schemas/ChainIDOrName" }
            to: { $ref: "#/components/schemas/ChainIDOrName" }
            by: { type: string }
            key: { type: string }
            after: { $ref: "#/components/schemas/Quantity" }
    result: { name: halt, schema: { $ref: "#/components/schemas/Quantity" } }
  - name: admin_resume
    summary: Lifts one halt. It is safe to repeat.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [halt]
          properties:
            halt: { $ref: "#/components/schemas/Quantity" }
            reason: { type: string }
            by: { type: string }
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_setRoute
    summary: Demands a level or an age of the messages on a route. A lift also ends what the destination has set for that route.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - { name: request, required: true, schema: { $ref: "#/components/schemas/RouteRequest" } }
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_setRebuildRecord
    summary: An operator changes the record of a chain's rebuild. It is refused if another change came first.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - { name: change, required: true, schema: { $ref: "#/components/schemas/RebuildRecordChange" } }
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_abandonChain
    summary: Counts a silent chain's unposted blocks as rolled back, and returns the number of the notice.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [chainID]
          properties:
            chainID: { $ref: "#/components/schemas/ChainIDOrName" }
            reason: { type: string }
            by: { type: string }
            retire: { type: boolean, description: stop following the chain for good }
            force: { type: boolean, description: "abandon it even though it is heard, until it is readmitted" }
            after: &afterNotice { $ref: "#/components/schemas/Quantity", description: "the latest notice that the caller knew of; the request is refused if the chain has been abandoned since" }
            dryRun: &dryRun { type: boolean, description: "change nothing, and return what would be undone" }
    result: &noticeOrExposure
      name: notice
      schema: { oneOf: [{ $ref: "#/components/schemas/Quantity" }, { $ref: "#/components/schemas/Exposure" }] }
  - name: admin_readmitChain
    summary: Ends a forced abandon, or any that a restored cluster has before its confirmation.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [chainID]
          properties:
            chainID: { $ref: "#/components/schemas/ChainIDOrName" }
            reason: { type: string }
            by: { type: string }
            after: *afterNotice
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_voidBlock
    summary: Makes a block that is not finalized invalid, posted or not, and returns the number of the notice.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [chainID, hash]
          properties:
            chainID: { $ref: "#/components/schemas/ChainIDOrName" }
            hash: { $ref: "#/components/schemas/Hash" }
            reason: { type: string }
            by: { type: string }
            dryRun: *dryRun
    result: *noticeOrExposure
  - name: admin_confirmChains
    summary: Tells a restored or recovered cluster that it has all its chains, and may decide again.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        schema:
          type: object
          properties:
            stillAbandoned: { type: array, items: { $ref: "#/components/schemas/ChainIDOrName" }, description: "every chain that is abandoned, and is to stay so; retired ones need no naming" }
            votersStopped: { type: boolean, description: "the operator's word that every voter which was given up has stopped. It skips the wait for the takeover, which must still be posted unless the restore ran on an old voter's machine that is known to have missed nothing" }
            giveUp: { type: array, items: { type: string }, description: "accepts the loss of acts and notices that another log holds, or of any revocation of the keys in force; a refusal lists those, and gives their codes" }
            reason: { type: string }
            by: { type: string }
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_issueKey
    summary: Makes a key for a chain's sequencer or, with no chainID, for an entry point. It is shown only this once.
    tags: [{ name: admin }]
    paramStructure: by-position
    params: [{ $ref: "#/components/contentDescriptors/keyRequest" }]
    result:
      name: issued
      schema:
        type: object
        properties:
          name: { type: string }
          chainID: { $ref: "#/components/schemas/ChainID" }
          key: { type: string }
  - name: admin_keys
    summary: Every key that was ever issued, without its secret.
    tags: [{ name: admin }]
    params: []
    result:
      name: keys
      schema:
        type: array
        items:
          type: object
          properties:
            name: { type: string }
            chainID: { $ref: "#/components/schemas/ChainID" }
            hash: { $ref: "#/components/schemas/Hash" }
            issued: { $ref: "#/components/schemas/Act" }
            revoked: { $ref: "#/components/schemas/Act" }
  - name: admin_revokeKey
    summary: Ends the key of that name, on every validator. With the key's hash, it is safe to repeat at any time.
    tags: [{ name: admin }]
    paramStructure: by-position
    params: [{ $ref: "#/components/contentDescriptors/keyRequest" }]
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_invite
    summary: Makes a token with which one new machine joins. It works once, and only while this voter keeps running.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [name, host]
          properties:
            name: { type: string }
            host: { type: string, description: The address or the name at which the others will reach it. }
            voter: { type: boolean, description: It becomes a voter once it runs. }
            replaces: { type: string, description: The voter whose place it then takes. }
            diskLost: { type: boolean }
            seconds: { description: "How long the token lasts: an hour by default, and a day at most.", $ref: "#/components/schemas/Quantity" }
      - { $ref: "#/components/contentDescriptors/attribution" }
    result:
      name: invitation
      schema:
        type: object
        properties:
          token: { type: string }
          expires: { type: string, format: date-time }
  - name: admin_addVoter
    summary: Makes a voter of a running reader, after removing the voter that it replaces.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [name]
          properties:
            name: { type: string }
            replaces: { type: string }
            diskLost: { type: boolean }
      - { $ref: "#/components/contentDescriptors/attribution" }
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_removeMember
    summary: Makes a reader of a running voter, or shuts out a member that has stopped.
    tags: [{ name: admin }]
    paramStructure: by-position
    params: [{ name: name, required: true, schema: { type: string } }, { $ref: "#/components/contentDescriptors/attribution" }]
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_removeLostMember
    summary: Is admin_removeMember, on the operator's word that a stopped voter's disk is gone for good, with any logs that only it had.
    tags: [{ name: admin }]
    paramStructure: by-position
    params: [{ name: name, required: true, schema: { type: string } }, { $ref: "#/components/contentDescriptors/attribution" }]
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_revokeMember
    summary: Shuts out a validator that is no voter, even one that is running. Its name and certificates are refused for good.
    tags: [{ name: admin }]
    paramStructure: by-position
    params: [{ name: name, required: true, schema: { type: string } }, { $ref: "#/components/contentDescriptors/attribution" }]
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_skipVoters
    summary: Stops waiting for some dead voters, on the operator's word that the others' disks are as they were left. It needs an archive, and no quorum.
    tags: [{ name: admin }]
    paramStructure: by-position
    params: [{ name: names, required: true, schema: { type: array, items: { type: string } } }, { $ref: "#/components/contentDescriptors/attribution" }]
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_found
    summary: Makes a founder of this voter, if every voter runs on an empty data folder and none has known a cluster. Call it on each.
    tags: [{ name: admin }]
    params: []
    result: { $ref: "#/components/contentDescriptors/nothing" }
  - name: admin_admins
    summary: The credentials that this validator's admin listener accepts. It needs no quorum.
    tags: [{ name: admin }]
    params: []
    result:
      name: admins
      schema:
        type: array
        items:
          type: object
          properties: { name: { type: string }, role: { enum: [read, halt, operate, admin] }, fingerprint: { type: string } }
  - name: belay_chains
    summary: What this validator calls settlement, and then each chain. It needs no quorum.
    params: []
    result:
      name: chains
      schema:
        type: array
        items: { type: object, properties: { chainID: { $ref: "#/components/schemas/ChainID" }, name: { type: string } } }
  - name: belay_acts
    summary: Up to 64 acts of operators, newest first, from below a number if one is given. Only the admin listener gives the fields from "by" on.
    paramStructure: by-position
    params: [{ name: before, schema: { $ref: "#/components/schemas/Quantity" } }]
    result:
      name: acts
      schema:
        type: array
        items:
          type: object
          properties:
            number: { $ref: "#/components/schemas/Quantity" }
            at: { type: string, format: date-time }
            method: { type: string }
            credential: { type: string }
            halt: { $ref: "#/components/schemas/Quantity" }
            notice: { $ref: "#/components/schemas/Quantity" }
            unfinished: { type: boolean }
            by: { type: string }
            reason: { type: string }
            detail: { type: string }
            validator: { type: string }
            address: { type: string }
  - name: admin_finalizedTime
    summary: The earliest timestamp among the chains' finalized heads.
    tags: [{ name: admin }]
    params: []
    result: { name: timestamp, schema: { $ref: "#/components/schemas/Quantity" } }
  - name: admin_lostChains
    summary: Until the confirmation, the chains that a restored cluster lacks and some running validator knows of, with the anchors that they must be added with.
    tags: [{ name: admin }]
    params: []
    result:
      name: chains
      schema:
        type: array
        items:
          type: object
          properties:
            chainID: { $ref: "#/components/schemas/ChainID" }
            anchor: { $ref: "#/components/schemas/Block" }
            anchorTimestamp: { $ref: "#/components/schemas/Quantity" }
            voided: { type: array, items: { $ref: "#/components/schemas/Hash" } }
  - name: admin_settings
    summary: The agreed settings as YAML, with a tag in place of each secret.
    tags: [{ name: admin }]
    params: []
    result:
      name: settings
      schema:
        type: object
        required: [yaml]
        properties:
          yaml: { type: string }
          differences: { type: array, items: { type: string }, description: "where the voters' files differ, in settings that no operator has set" }
  - name: admin_applySettings
    summary: Tests an edited copy of admin_settings, and puts it in force on every validator as one act. It refuses a copy that was got before a later change.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: change
        required: true
        schema:
          type: object
          required: [yaml]
          properties:
            yaml: { type: string }
            dryRun: { type: boolean }
            onlyChanges: { type: boolean, description: "each setting that is not edited goes on following the voters' files, if it does" }
            by: { type: string }
            reason: { type: string }
    result:
      name: outcome
      schema:
        type: object
        required: [changes]
        properties:
          changes: { type: array, items: { type: string } }
          warnings: { type: array, items: { type: string } }
  - name: admin_addChain
    summary: Follows one more chain. Its anchor must be earlier than admin_finalizedTime, or that of admin_lostChains, and all above it posted after the final settlement block settledBy.
    tags: [{ name: admin }]
    paramStructure: by-position
    params:
      - name: request
        required: true
        schema:
          type: object
          required: [chainID, endpoints, anchor, anchorTimestamp, settledBy]
          properties:
            chainID: { $ref: "#/components/schemas/ChainID" }
            endpoints: { type: array, minItems: 1, items: { type: string }, description: "the URLs of the chain's nodes" }
            name: { type: string }
            sequencer: { type: string, description: "the URL of the sequencer's own node" }
            agree: { $ref: "#/components/schemas/Quantity" }
            blockTimeMS: { $ref: "#/components/schemas/Quantity" }
            derived: { type: boolean }
            rollupNodes: { type: array, items: { type: string } }
            activation: { $ref: "#/components/schemas/Quantity" }
            anchor: { $ref: "#/components/schemas/Block" }
            anchorTimestamp: { $ref: "#/components/schemas/Quantity" }
            settledBy: { $ref: "#/components/schemas/Quantity" }
            voided: { type: array, items: { $ref: "#/components/schemas/Hash" }, description: posted blocks that the chain has left }
      - { $ref: "#/components/contentDescriptors/attribution" }
    result: { $ref: "#/components/contentDescriptors/nothing" }

  - name: interop_checkAccessList
    summary: The OP Stack's check. It returns null for valid, and an error for anything else.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params: &accessListParams
      - { name: entries, required: true, schema: { type: array, items: { $ref: "#/components/schemas/Hash" } } }
      - { name: minSafety, required: true, schema: { enum: [unsafe, cross-unsafe, local-safe, safe, finalized] } }
      - { name: executing, required: true, schema: { $ref: "#/components/schemas/Executing" } }
    result: { $ref: "#/components/contentDescriptors/nothing" }
    errors: &accessListErrors
      - { code: -320600, message: invalid }
      - { code: -320501, message: unknown chain }
      - { code: -320602, message: the executing chain is halted altogether }
      - { code: -321401, message: retry }
      - { code: -32602, message: malformed }
  - name: supervisor_checkAccessList
    summary: Another name for interop_checkAccessList.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params: *accessListParams
    result: { $ref: "#/components/contentDescriptors/nothing" }
    errors: *accessListErrors
  - name: interop_getBlockHashByNumber
    summary: The hash of a chain's live block with a number, or of the latest.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params:
      - $ref: "#/components/contentDescriptors/chainID"
      - name: number
        required: true
        schema: { anyOf: [{ $ref: "#/components/schemas/Quantity" }, { enum: [latest] }] }
    result: { name: hash, schema: { $ref: "#/components/schemas/Hash" } }
  - name: heartbeat_check
    summary: Four random bytes, if the validator has a quorum.
    tags: [{ name: op-stack }]
    params: []
    result: { name: bytes, schema: { type: string } }
  - name: supernode_syncStatus
    summary: What supervisor_syncStatus gives, in op-supernode's shape.
    tags: [{ name: op-stack }]
    params: []
    result:
      name: status
      schema:
        type: object
        properties:
          chains: { type: object }
          chain_ids: { type: array, items: { type: string } }
          current_l1: { type: object }
          local_safe_timestamp: { type: integer }
          safe_timestamp: { type: integer }
          finalized_timestamp: { type: integer }
  - name: supervisor_syncStatus
    summary: Every chain's heads, keyed by its ID in decimal.
    tags: [{ name: op-stack }]
    params: []
    result:
      name: status
      schema:
        type: object
        properties:
          minSyncedL1: { $ref: "#/components/schemas/OPBlock" }
          safeTimestamp: { type: integer }
          finalizedTimestamp: { type: integer }
          chains:
            type: object
            additionalProperties:
              type: object
              required: [localUnsafe, crossUnsafe, localSafe, safe, finalized]
              additionalProperties: { $ref: "#/components/schemas/OPBlock" }
  - name: supervisor_localUnsafe
    summary: A chain's local-unsafe head.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params: [{ $ref: "#/components/contentDescriptors/chainID" }]
    result: { name: head, schema: { $ref: "#/components/schemas/OPBlock" } }
  - name: supervisor_localSafe
    summary: A chain's highest posted block.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params: [{ $ref: "#/components/contentDescriptors/chainID" }]
    result: { name: head, schema: { $ref: "#/components/schemas/OPDerived" } }
  - name: supervisor_crossSafe
    summary: A chain's cross-safe head.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params: [{ $ref: "#/components/contentDescriptors/chainID" }]
    result: { name: head, schema: { $ref: "#/components/schemas/OPDerived" } }
  - name: supervisor_finalized
    summary: A chain's finalized head.
    tags: [{ name: op-stack }]
    paramStructure: by-position
    params: [{ $ref: "#/components/contentDescriptors/chainID" }]
    result: { name: head, schema: { $ref: "#/components/schemas/OPBlock" } }
  - name: supervisor_finalizedL1
    summary: Settlement's finalized block.
    tags: [{ name: op-stack }]
    params: []
    result: { name: head, schema: { $ref: "#/components/schemas/OPBlock" } }
  - name: admin_getFailsafeEnabled
    summary: Whether a halt of all chains is in force. It is on the public listener too.
    tags: [{ name: op-stack }]
    params: []
    result: { name: enabled, schema: { type: boolean } }
  - name: admin_setFailsafeEnabled
    summary: Begins a halt of all chains, or lifts every such halt if the same WebSocket began them all.
    tags: [{ name: admin }, { name: op-stack }]
    paramStructure: by-position
    params: [{ name: enabled, required: true, schema: { type: boolean } }]
    result: { $ref: "#/components/contentDescriptors/nothing" }

components:
  contentDescriptors:
    attribution: { name: attribution, schema: { type: object, properties: { by: { type: string }, reason: { type: string } } } }
    chainID: { name: chainID, required: true, schema: { $ref: "#/components/schemas/ChainIDOrName" } }
    keyRequest:
      name: request
      required: true
      schema:
        type: object
        required: [name]
        properties:
          name: { type: string }
          chainID: { $ref: "#/components/schemas/ChainIDOrName" }
          by: { type: string }
          reason: { type: string }
          hash: { $ref: "#/components/schemas/Hash" }
    nothing: { name: nothing, schema: { type: "null" } }
  schemas:
    Quantity: { type: string, pattern: "^0x(0|[1-9a-fA-F][0-9a-fA-F]{0,15})$" }
    ChainID: { type: string, pattern: "^(0x[0-9a-fA-F]{1,64}|[0-9]+)$" }
    ChainIDOrName: { type: string, minLength: 1, description: "A chain's ID, or the name that belay_chains gives it." }
    Hash: { type: string, pattern: "^0x[0-9a-fA-F]{64}$" }
    Level: { enum: [local-unsafe, cross-unsafe, cross-safe, finalized] }
    Cause: { enum: [rollback, invalid-message, cycle, settlement-conflict, settlement-reorg, abandoned, voided] }
    Block:
      type: [object, "null"]
      required: [number, hash]
      properties:
        number: { $ref: "#/components/schemas/Quantity" }
        hash: { $ref: "#/components/schemas/Hash" }
    ChainBlock:
      type: object
      properties:
        chainID: { $ref: "#/components/schemas/ChainID" }
        block: { $ref: "#/components/schemas/Block" }
    Heads:
      type: object
      propertyNames: { $ref: "#/components/schemas/Level" }
      additionalProperties: { $ref: "#/components/schemas/Block" }
    BlocksRequest:
      type: object
      required: [chainID, minLevel, after]
      properties:
        chainID: { $ref: "#/components/schemas/ChainIDOrName" }
        minLevel: { $ref: "#/components/schemas/Level" }
        after: { $ref: "#/components/schemas/Block", description: The last block that the client has applied. }
    BlockOutcome:
      type: object
      required: [block, status]
      properties:
        block: { $ref: "#/components/schemas/Block" }
        status:
          description: A live block has reached the level. A replaced one has a finalized rival. An unknown one is older than the expiry window.
          enum: [live, rolled-back, invalid, replaced, unknown]
        notice: { $ref: "#/components/schemas/Quantity" }
    BlockEvent:
      oneOf:
        - type: object
          description: Add this block, whose parent is the cursor.
          required: [type, block, parentHash]
          properties:
            type: { const: apply }
            block: { $ref: "#/components/schemas/Block" }
            parentHash: { $ref: "#/components/schemas/Hash" }
        - type: object
          description: Drop every block above this one. The notice replaced them, or lowered their level.
          required: [type, to, notice]
          properties:
            type: { const: undo }
            to: { $ref: "#/components/schemas/Block" }
            notice: { $ref: "#/components/schemas/Quantity" }
    HeadsUpdate:
      type: object
      properties:
        chains:
          type: array
          items:
            type: object
            properties: { chainID: { $ref: "#/components/schemas/ChainID" }, heads: { $ref: "#/components/schemas/Heads" } }
        halts: { $ref: "#/components/schemas/Halts" }
        notice: { $ref: "#/components/schemas/Quantity" }
        stale: { type: boolean, description: "The validator has no quorum, and every head is null." }
    Message:
      type: object
      required: [identifier, payloadHash]
      properties:
        payloadHash: { $ref: "#/components/schemas/Hash" }
        identifier:
          type: object
          required: [origin, blockNumber, logIndex, timestamp, chainID]
          properties:
            origin: { type: string, pattern: "^0x[0-9a-fA-F]{40}$" }
            blockNumber: { $ref: "#/components/schemas/Quantity" }
            logIndex: { $ref: "#/components/schemas/Quantity" }
            timestamp: { $ref: "#/components/schemas/Quantity" }
            chainID: { $ref: "#/components/schemas/ChainID" }
    Executing:
      type: object
      required: [timestamp]
      properties:
        chainID: { $ref: "#/components/schemas/ChainID" }
        timestamp: { $ref: "#/components/schemas/Quantity" }
        timeout: { $ref: "#/components/schemas/Quantity" }
    Check:
      description: Give either messages or accessList.
      type: object
      required: [minLevel, executing]
      properties:
        messages: { type: array, items: { $ref: "#/components/schemas/Message" } }
        accessList: { type: array, items: { $ref: "#/components/schemas/Hash" } }
        minLevel: { $ref: "#/components/schemas/Level" }
        executing: { $ref: "#/components/schemas/Executing" }
        wait:
          description: Hold the check for up to this many milliseconds, 30,000 at most, until its answer is definite.
          anyOf: [{ type: integer, minimum: 0 }, { $ref: "#/components/schemas/Quantity" }]
    Answer:
      description: A valid answer has level and notice, the latest notice's number. Any other has reason.
      type: object
      required: [verdict]
      properties:
        verdict: { enum: [valid, invalid, retry] }
        level: { $ref: "#/components/schemas/Level" }
        notice: { $ref: "#/components/schemas/Quantity" }
        reason:
          enum: [malformed, unknown-chain, expired, before-source, not-activated, no-such-log, rolled-back, invalid-block,
                 not-seen, below-level, too-young, halted, fetching, no-quorum, unconfirmed, not-indexed, overloaded]
    Exposure: { type: object, properties: { chains: { $ref: "#/components/schemas/Falls" } } }
    Falls:
      type: [array, "null"]
      items:
        description: What happens to one chain. The three blocks are null if only a level fell. An abandoned chain has no rebuildOn.
        type: object
        properties:
          chainID: { $ref: "#/components/schemas/ChainID" }
          firstReplaced: { $ref: "#/components/schemas/Block" }
          lastReplaced: { $ref: "#/components/schemas/Block" }
          rebuildOn: { $ref: "#/components/schemas/Block" }
          via: { $ref: "#/components/schemas/ChainBlock" }
          messagesLost: { $ref: "#/components/schemas/Quantity" }
          blocksUncounted: { $ref: "#/components/schemas/Quantity" }
          old: { $ref: "#/components/schemas/Heads" }
          new: { $ref: "#/components/schemas/Heads" }
    Notice:
      type: object
      properties:
        number: { $ref: "#/components/schemas/Quantity" }
        time: { type: string, format: date-time, description: The same on every validator. }
        cause: { $ref: "#/components/schemas/Cause" }
        fault: { $ref: "#/components/schemas/ChainBlock" }
        ring:
          description: For a cycle, a block of each chain on it. Each consumes from the next chain, and the last from the first.
          type: array
          items: { $ref: "#/components/schemas/ChainBlock" }
        chains: { $ref: "#/components/schemas/Falls" }
        beforeRestore: { type: boolean, description: "It was given before the last restore or recovery. It is history, and no order." }
    Rebuild:
      type: [object, "null"]
      properties:
        firstReplaced: { $ref: "#/components/schemas/Block" }
        rebuildOn: { $ref: "#/components/schemas/Block" }
        notice: { $ref: "#/components/schemas/Quantity" }
    RebuildRecord:
      type: object
      required: [version]
      properties:
        version: { $ref: "#/components/schemas/Quantity" }
        stage: { enum: [stopping, replacing, running, resuming, closed] }
        firstReplaced: { $ref: "#/components/schemas/Block" }
        rebuildOn: { $ref: "#/components/schemas/Block" }
        replacement: { $ref: "#/components/schemas/Block" }
        kept: { type: string, description: Why the block stays after all. }
        oldHead: { $ref: "#/components/schemas/Quantity" }
        agents: { type: array, items: { type: string } }
        writer: { type: string }
        sequencer: { type: string, description: The agent whose sequencer is to run. }
        elected: { type: boolean, description: The conductors' leader takes that one's place. }
        held: { type: boolean, description: No sequencer is to run. }
        active: { type: string, description: The one agent whose sequencer may make blocks now. }
        lastSealed: { $ref: "#/components/schemas/Block" }
        batcher: { enum: [unknown, ran, stopped] }
        batcherStops: { $ref: "#/components/schemas/Quantity" }
        unposted: { type: boolean, description: No block is built on the first new one until that is posted. }
        conductors: { type: boolean, description: The agents keep them paused. }
        leftPaused: { type: array, items: { type: string } }
    RouteRequest:
      description: It gives minLevel, minAge or both, and keeps the one that it leaves out.
      type: object
      anyOf: [{ required: [minLevel] }, { required: [minAge] }]
      properties:
        from: { $ref: "#/components/schemas/ChainIDOrName" }
        to: { $ref: "#/components/schemas/ChainIDOrName" }
        minLevel:
          description: Each check is answered as if it had asked for at least this. local-unsafe lifts it.
          $ref: "#/components/schemas/Level"
        minAge:
          description: In seconds, up to a day. A message is too-young until this buries its block, and all that it depends on. 0x0 lifts it.
          $ref: "#/components/schemas/Quantity"
        reason: { type: string }
        by: { type: string }
        after: { $ref: "#/components/schemas/Quantity" }
    RouteSetting:
      type: object
      properties:
        minLevel: { $ref: "#/components/schemas/Level" }
        minAge: { $ref: "#/components/schemas/Quantity" }
        by: { type: string }
        at: { type: string, format: date-time }
        reason: { type: string }
    RebuildRecordChange:
      type: object
      required: [chainID, after, record]
      properties:
        chainID: { $ref: "#/components/schemas/ChainIDOrName" }
        after: { $ref: "#/components/schemas/Quantity" }
        record: { $ref: "#/components/schemas/RebuildRecord" }
        reason: { type: string }
        by: { type: string }
    Halt:
      type: [object, "null"]
      properties:
        number: { $ref: "#/components/schemas/Quantity" }
        chainID: { $ref: "#/components/schemas/ChainID" }
        from: { $ref: "#/components/schemas/ChainID" }
        to: { $ref: "#/components/schemas/ChainID" }
        key: { type: string }
        by: { type: string }
        at: { type: string, format: date-time }
        reason: { type: string }
        resumed: { $ref: "#/components/schemas/Act" }
    Act:
      type: object
      properties: { by: { type: string }, at: { type: string, format: date-time }, reason: { type: string } }
    Halts: { type: [array, "null"], items: { $ref: "#/components/schemas/Halt" } }
    Nodes:
      description: A chain's nodes, as the answering validator sees them.
      type: array
      items:
        type: object
        properties:
          name: { type: string }
          sequencer: { type: boolean }
          state: { enum: [healthy, behind, frozen, unreachable, dissenting] }
          cause: { enum: [false-data, unknown-header-field] }
          head: { $ref: "#/components/schemas/Block" }
          lagBlocks: { $ref: "#/components/schemas/Quantity" }
          replacement: { description: "While the chain owes a rebuild, the node's other block in the place of `firstReplaced`.", $ref: "#/components/schemas/Block" }
    Agent:
      description: A chain's agent, as the answering validator sees it. Absent if it has none.
      type: object
      properties:
        name: { type: string }
        reached: { type: boolean }
        heldBlocks: { $ref: "#/components/schemas/Quantity" }
        obey:
          description: Present if it replaces invalid blocks. Like the two below, it counts from the agent's start.
          type: object
          properties:
            dryRun: { type: boolean }
            rebuilds: { $ref: "#/components/schemas/Quantity" }
        filter:
          description: Present if it is a pool's filter.
          type: object
          properties:
            admitted: { $ref: "#/components/schemas/Quantity" }
            refused: { $ref: "#/components/schemas/Quantity" }
            failsafe: { type: boolean }
            beside: { type: boolean, description: The pool gets another filter's answers. }
            stricter: { $ref: "#/components/schemas/Quantity" }
            looser: { $ref: "#/components/schemas/Quantity" }
        engine:
          description: Present if it checks each block before it is sealed.
          type: object
          properties:
            passed: { $ref: "#/components/schemas/Quantity" }
            emptied: { $ref: "#/components/schemas/Quantity" }
            declared: { $ref: "#/components/schemas/Quantity" }
        problems: { type: array, items: { type: string } }
    Problems:
      description: Whatever keeps Belay from following a chain. Absent if all is well.
      type: array
      items:
        type: object
        properties:
          kind: { type: string }
          detail: { type: string }
    Status:
      type: object
      properties:
        chains:
          type: array
          items:
            type: object
            properties:
              chainID: { $ref: "#/components/schemas/ChainID" }
              name: { type: string }
              heads: { $ref: "#/components/schemas/Heads" }
              posted: { $ref: "#/components/schemas/Block" }
              mayHavePostedMore: { type: boolean, description: "`posted` is only a lower bound, as settlement, or a derived chain's nodes, are unread for a second or show more." }
              rebuild: { $ref: "#/components/schemas/Rebuild" }
              silent: { type: boolean, description: Fewer than `agree` of its nodes are heard. }
              agree: { $ref: "#/components/schemas/Quantity" }
              nodes: { $ref: "#/components/schemas/Nodes" }
              problems: { $ref: "#/components/schemas/Problems" }
              agent: { $ref: "#/components/schemas/Agent" }
              abandoned: { type: boolean }
              retired: { type: boolean }
              forced: { type: boolean, description: The abandon lasts until the chain is readmitted. }
              joining: { type: boolean, description: "The chain was added, and its cross-safe or finalized head is older than the lowest was before. supervisor_syncStatus says retry meanwhile. It is also set for a chain whose retirement a restore has lost, while it is behind the others." }
              waitsFor:
                description: The chain in trouble that holds this one back.
                type: object
                properties:
                  for: { type: string }
                  chainID: { $ref: "#/components/schemas/ChainID" }
                  number: { $ref: "#/components/schemas/Quantity" }
        settlement:
          type: object
          properties:
            chainID: { $ref: "#/components/schemas/ChainID" }
            head: { $ref: "#/components/schemas/Block" }
            finalized: { $ref: "#/components/schemas/Block" }
            silent: { type: boolean, description: Fewer than `agree` of its nodes are heard. }
            agree: { $ref: "#/components/schemas/Quantity" }
            nodes: { $ref: "#/components/schemas/Nodes" }
            problems: { $ref: "#/components/schemas/Problems" }
        halt: { $ref: "#/components/schemas/Halt" }
        halts: { $ref: "#/components/schemas/Halts" }
        notice: { $ref: "#/components/schemas/Quantity" }
        oldestNotice: { $ref: "#/components/schemas/Quantity" }
        formerNotices:
          description: The notices that are kept from before the numbers leapt, as they do at a restore. Some may have been lost after each range.
          type: array
          items:
            type: object
            properties:
              first: { $ref: "#/components/schemas/Quantity" }
              last: { $ref: "#/components/schemas/Quantity" }
        awaitsConfirmation: { type: boolean, description: "The cluster was restored, and waits for admin_confirmChains." }
        awaitsTakeover: { type: boolean, description: "The voters that the restore gave up may still be answering." }
        overrides:
          description: Who reads a chain through other nodes than the agreed ones. An item with no validator lists the chains whose nodes are not agreed, as the voters' files differ.
          type: array
          items:
            type: object
            required: [chainIDs]
            properties:
              validator: { type: string }
              chainIDs: { type: array, items: { $ref: "#/components/schemas/ChainID" } }
        diagnosis:
          description: All that is wrong, gravest first. It is left out only if all is well.
          type: array
          items: { $ref: "#/components/schemas/Trouble" }
        summary:
          description: The diagnosis, with one entry for each group of troubles that began together. It is left out if there is no group.
          type: array
          items: { $ref: "#/components/schemas/Trouble" }
    Trouble:
      type: object
      properties:
        kind: { type: string }
        warning: { type: boolean, description: Nothing is held up yet. }
        chainID: { $ref: "#/components/schemas/ChainID" }
        chainIDs: { description: "In a summary, the chains of a group.", type: array, items: { $ref: "#/components/schemas/ChainID" } }
        name: { type: string, description: The node or the validator at fault. }
        haltNumber: { $ref: "#/components/schemas/Quantity" }
        since: { type: string, format: date-time }
        text: { type: string }
        holdsUp: { type: array, items: { $ref: "#/components/schemas/ChainID" } }
        advice: { type: string }
    Waiting:
      type: object
      properties:
        for: { enum: [receipts, source, posting, finality, hashing] }
        chainID: { $ref: "#/components/schemas/ChainID" }
        number: { $ref: "#/components/schemas/Quantity" }
    Standing: { enum: [live, rolled-back, invalid, unknown] }
    TransactionReport:
      type: object
      properties:
        chainID: { $ref: "#/components/schemas/ChainID" }
        hash: { $ref: "#/components/schemas/Hash" }
        status: { $ref: "#/components/schemas/Standing" }
        block: { $ref: "#/components/schemas/BlockReport" }
        logs: { $ref: "#/components/schemas/Quantity" }
        messages:
          type: array
          items:
            type: object
            properties:
              logIndex: { $ref: "#/components/schemas/Quantity" }
              role: { enum: [sent, consumed] }
              message: { $ref: "#/components/schemas/Message" }
              status: { $ref: "#/components/schemas/Standing" }
              level: { $ref: "#/components/schemas/Level" }
              waiting: { $ref: "#/components/schemas/Waiting" }
              notice: { $ref: "#/components/schemas/Quantity" }
              reason: { type: string, description: What a check gives for a consumed message that is not valid. }
              accessList: { type: array, items: { $ref: "#/components/schemas/Hash" } }
              deliveries:
                description: The transactions that consumed a sent message, and still stand.
                type: array
                items:
                  type: object
                  properties:
                    chainID: { $ref: "#/components/schemas/ChainID" }
                    transaction: { $ref: "#/components/schemas/Hash" }
                    block: { $ref: "#/components/schemas/Block" }
        next: { $ref: "#/components/schemas/Quantity" }
        unsearchedChains: { type: array, items: { $ref: "#/components/schemas/ChainID" } }
        unsearched: { $ref: "#/components/schemas/Quantity" }
        incomplete: { type: boolean, description: "It lacks deliveries or messages, or it was not found and may have been undone." }
    UndoneCursor:
      type: object
      properties:
        chainID: { $ref: "#/components/schemas/ChainID" }
        block: { $ref: "#/components/schemas/Block" }
        skip: { $ref: "#/components/schemas/Quantity" }
    UndonePage:
      type: object
      properties:
        incomplete: { type: boolean, description: "The page lacks the transactions of some blocks, or a forgery." }
        forgery:
          type: object
          properties:
            chainID: { $ref: "#/components/schemas/ChainID" }
            block: { $ref: "#/components/schemas/Block" }
            transaction: { $ref: "#/components/schemas/Hash" }
            logIndex: { $ref: "#/components/schemas/Quantity" }
        blocks:
          type: array
          items:
            type: object
            properties:
              chainID: { $ref: "#/components/schemas/ChainID" }
              block: { $ref: "#/components/schemas/Block" }
              transactions: { type: array, items: { $ref: "#/components/schemas/Hash" } }
              unavailable: { $ref: "#/components/schemas/Quantity" }
        next: { $ref: "#/components/schemas/UndoneCursor" }
    BlockReport:
      type: object
      properties:
        chainID: { $ref: "#/components/schemas/ChainID" }
        block: { $ref: "#/components/schemas/Block" }
        status: { $ref: "#/components/schemas/Standing" }
        level: { $ref: "#/components/schemas/Level" }
        parentHash: { $ref: "#/components/schemas/Hash" }
        timestamp: { $ref: "#/components/schemas/Quantity" }
        settlement: { $ref: "#/components/schemas/Block" }
        waiting: { $ref: "#/components/schemas/Waiting" }
        unpostedSources:
          description: For each other chain, the highest unposted block that this one depends on. Absent until that is known.
          type: array
          items: { $ref: "#/components/schemas/ChainBlock" }
        cause: { $ref: "#/components/schemas/Cause" }
        path: { type: array, items: { $ref: "#/components/schemas/ChainBlock" } }
        detail: { type: string }
        notice: { $ref: "#/components/schemas/Quantity" }
        replaced: { type: array, items: { $ref: "#/components/schemas/Block" }, description: The fallen blocks that have had this number. }
    Node:
      type: object
      properties:
        name: { type: string }
        cluster: { type: string }
        version: { type: string }
        ready: { type: boolean }
        problem: { type: string }
        applied: { $ref: "#/components/schemas/Quantity" }
        leader: { type: string }
        members:
          type: [array, "null"]
          items:
            type: object
            properties:
              name: { type: string }
              peer: { type: string }
              rpc: { type: string }
              voter: { type: boolean }
              alive: { type: boolean }
              version: { type: string }
              slow: { type: boolean }
              applied: { $ref: "#/components/schemas/Quantity" }
        listedInVain: { type: array, items: { type: string } }
        backfill:
          type: array
          items:
            type: object
            properties:
              chainID: { $ref: "#/components/schemas/ChainID" }
              reached: { $ref: "#/components/schemas/Quantity" }
              share: { type: number, minimum: 0, maximum: 1 }
        history:
          type: array
          items:
            type: object
            properties:
              chainID: { $ref: "#/components/schemas/ChainID" }
              since: { $ref: "#/components/schemas/Quantity" }
              share: { type: number, minimum: 0, maximum: 1 }
              archiveProblem: { type: string }
    OPBlock:
      type: object
      required: [hash, number]
      properties:
        hash: { $ref: "#/components/schemas/Hash" }
        number: { type: integer }
        parentHash: { $ref: "#/components/schemas/Hash" }
        timestamp: { type: integer }
    OPDerived:
      description: A block, and a settlement block by which it had its level.
      type: object
      properties:
        source: { $ref: "#/components/schemas/OPBlock" }
        derived: { $ref: "#/components/schemas/OPBlock" }
