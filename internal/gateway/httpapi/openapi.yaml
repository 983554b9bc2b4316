openapi: 3.0.3
info:
  title: Nerova gateway
  version: "1"
  description: |
    Pays, reserves and reports for the accounts of one participant. The gateway verifies every
    answer of the ledger and stores nothing, so any copy can repeat any request.

    A write returns an Outcome or an Error. Decide by the outcome's `status`. After the status
    `unknown`, after an error with 429 or 503 and after no answer, send the same request again.
    An Error means that this request submitted nothing. It says nothing about an earlier one.
security:
  - token: []
paths:
  /v1/payments:
    post:
      operationId: pay
      summary: Pay a payment ID at most once
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PaymentRequest"}}}}
      responses: &writeResponses
        "200": {$ref: "#/components/responses/AsRequested"}
        "202": {$ref: "#/components/responses/Unknown"}
        "409": {$ref: "#/components/responses/OtherState"}
        "422": {$ref: "#/components/responses/Failed"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getStatus
      summary: Read the proven status of a payment ID
      description: |
        With `to`, `asset` and `amount`, the status `paid` covers exactly these contents. They are
        required if the payer is not an account of the gateway.
      parameters:
        - {$ref: "#/components/parameters/payer"}
        - {$ref: "#/components/parameters/payment_id"}
        - {name: created_at, in: query, schema: {type: string, format: date-time}, description: "Required for a dated payment, whose pruned record otherwise reads as open."}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Address"}}
        - {name: asset, in: query, schema: {type: string}}
        - {name: amount, in: query, schema: {$ref: "#/components/schemas/Amount"}}
        - {name: reference, in: query, schema: {type: string}}
        - {name: message_digest, in: query, schema: {$ref: "#/components/schemas/Hash"}}
      responses: &statusResponses
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds:
    post:
      operationId: reserve
      summary: Hold an amount for a payee until a deadline
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReserveRequest"}}}}
      responses: *writeResponses
    get:
      operationId: getHold
      summary: Read the proven terms and status of a hold to which an account of the gateway is a party
      parameters:
        - {$ref: "#/components/parameters/payer"}
        - {$ref: "#/components/parameters/payment_id"}
      responses: *statusResponses
  /v1/holds/settle:
    post:
      operationId: settle
      summary: Pay a hold to its payee, in whole or in part
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SettleRequest"}}}}
      responses: *writeResponses
  /v1/holds/reject:
    post:
      operationId: reject
      summary: Release a hold before its deadline
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RejectRequest"}}}}
      responses: *writeResponses
  /v1/returns:
    post:
      operationId: returnPayment
      summary: Repay a part of a transfer or a settled hold, under a payment ID of its own
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReturnRequest"}}}}
      responses: *writeResponses
  /v1/cancels:
    post:
      operationId: cancel
      summary: Close a payment ID unless it is used
      description: The status `failed` comes with 200 here. The status `paid` or that of a hold comes with 409.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CancelRequest"}}}}
      responses: *writeResponses
  /v1/batch:
    post:
      operationId: runBatch
      summary: Run up to 10,000 writes, concurrently and independently
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BatchRequest"}}}}
      responses:
        "200": {description: "A result for each request, in their order.", content: {application/json: {schema: {$ref: "#/components/schemas/BatchResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: readEvents
      summary: Read the next events of the accounts, in the order of execution
      parameters:
        - {name: cursor, in: query, required: true, schema: {type: string}, description: "A page's next_cursor, an event's cursor, a height, or latest."}
        - {name: accounts, in: query, explode: false, schema: {type: array, items: {$ref: "#/components/schemas/Address"}}, description: The default is all.}
        - {name: types, in: query, explode: false, schema: {type: array, items: {type: string}}, description: Values of an event's type. The default is all.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 1000}}
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 60000, default: 20000}, description: How long to wait for a first event.}
      responses:
        "200": {description: "A page, which may be empty.", content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/statement:
    get:
      operationId: getStatement
      summary: Read the debits and credits of a period, with its opening and closing balances
      parameters:
        - {$ref: "#/components/parameters/account"}
        - {name: asset, in: query, required: true, schema: {type: string}}
        - {name: since, in: query, required: true, schema: {type: string}, description: "A time with a zone, or a date, which means midnight UTC."}
        - {name: until, in: query, schema: {type: string}, description: "As since, and exclusive. The default includes the present."}
      responses:
        "200": {description: The statement. A long one that fails ends as incomplete JSON., content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/balances:
    get:
      operationId: getBalances
      summary: Read the proven balances of an account
      parameters:
        - {$ref: "#/components/parameters/account"}
        - {name: asset, in: query, schema: {type: string}, description: The default is every asset that the account has held.}
        - {name: min_height, in: query, schema: {type: integer, format: int64}, description: "The height of an outcome or an event from another copy, which the answer must reflect."}
      responses:
        "200": {description: The balances., content: {application/json: {schema: {$ref: "#/components/schemas/Balances"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: listAccounts
      summary: List the accounts that the token may use
      responses:
        "200": {description: The accounts., content: {application/json: {schema: {$ref: "#/components/schemas/Accounts"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/assets:
    get:
      operationId: listAssets
      summary: List the assets of the ledger
      responses:
        "200": {description: The assets., content: {application/json: {schema: {$ref: "#/components/schemas/Assets"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/iso20022/outgoing:
    post:
      operationId: executeMessage
      summary: Execute an ISO 20022 message that this participant has written
      description: |
        A pain.001 pays, a pacs.008 reserves, a pacs.002 settles or rejects, a pacs.004 returns, and a
        pacs.028 reads a status. A repetition moves nothing twice. Never send another bank's message here.
      parameters:
        - {name: duration_ms, in: query, schema: {type: integer, format: int64, minimum: 1000, maximum: 2592000000, default: 3600000}, description: The lifetime of the holds of a pacs.008.}
      requestBody: &messageBody {required: true, content: {application/xml: {schema: {type: string, format: binary}}}}
      responses: &reportResponses
        "200": {description: "A pain.002 for a pain.001, and otherwise a pacs.002. Decide by the TxSts of each transaction.", content: &xmlContent {application/xml: {schema: {type: string, format: binary}}}}
        "202": {description: "A report in which some transaction is PDNG. Repeat the request.", content: *xmlContent}
        "400":
          description: A report that rejects the message as a whole, or an Error.
          content: {application/xml: {schema: {type: string, format: binary}}, application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
        "413": {description: A report that rejects the message for its size., content: *xmlContent}
        default: {$ref: "#/components/responses/Error"}
  /v1/iso20022/incoming:
    post:
      operationId: checkMessage
      summary: Compare another bank's pacs.008, pacs.002, pacs.004 or pacs.028 with the ledger
      description: It signs nothing, and needs only the scope read.
      requestBody: *messageBody
      responses: *reportResponses
  /v1/iso20022/camt.053:
    get:
      operationId: getCashStatement
      summary: Read a statement as a camt.053.001.08
      parameters:
        - &identifiedAccount {name: account, in: query, required: true, schema: {type: string}, description: "An address, or an identifier of the accounts file."}
        - {name: asset, in: query, required: true, schema: {type: string}}
        - {name: since, in: query, required: true, schema: {type: string}, description: "A time with a zone, or a date, which means midnight UTC."}
        - {name: until, in: query, schema: {type: string}, description: "As since, and exclusive. The default includes the present."}
      responses:
        "200": {description: The statement., content: *xmlContent}
        default: {$ref: "#/components/responses/Error"}
  /v1/iso20022/camt.054:
    get:
      operationId: getNotification
      summary: Read the debits and credits of a page of events as a camt.054.001.08
      parameters:
        - *identifiedAccount
        - {name: cursor, in: query, required: true, schema: {type: string}, description: "As in /v1/events. The NtryRef of an entry is a cursor too."}
        - {name: limit, in: query, schema: {type: integer}, description: As in /v1/events.}
        - {name: wait_ms, in: query, schema: {type: integer}, description: As in /v1/events.}
      responses:
        "200":
          description: The notification, which may have no entry.
          headers: {Next-Cursor: {schema: {type: string}, description: The cursor of the next request.}}
          content: *xmlContent
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Pass while the process serves
      security: []
      responses:
        "200": {description: The process serves.}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Pass if the gateway has verified a block within 15 s
      security: []
      responses:
        "200": {description: The gateway is ready.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the Prometheus metrics, with the scope monitor
      responses:
        "200": {description: The metrics., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Read this description
      security: []
      responses:
        "200": {description: This description., content: {application/yaml: {schema: {type: string}}}}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "From `nerova gateway token create`. A write needs the scope submit, and a read the scope read or submit."}
  parameters:
    payer: {name: payer, in: query, required: true, schema: {$ref: "#/components/schemas/Address"}}
    payment_id: {name: payment_id, in: query, required: true, schema: {$ref: "#/components/schemas/PaymentID"}}
    account: {name: account, in: query, required: true, schema: {$ref: "#/components/schemas/Address"}}
  responses:
    AsRequested:
      description: The write has had its effect, through this request or an earlier one.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Unknown:
      description: The status is unknown. Repeat the request.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    OtherState:
      description: The payment ID or the hold has another status than the write needs.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Failed:
      description: The status is failed. Nothing has moved under the payment ID, and nothing ever will.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Error:
      description: This request has submitted nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
  schemas:
    Address: {type: string, pattern: "^nrv[0-9a-f]{72}$"}
    Amount: {type: string, pattern: '^[0-9]+(\.[0-9]+)?$', example: "12.50", description: A decimal with at most the asset's scale. It is never rounded.}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    PaymentID: {type: string, minLength: 1, maxLength: 140, description: "Printable ASCII that starts with a letter or a digit. It belongs to the payer, in any letter case."}
    Text: {type: string, maxLength: 140, description: At most 140 bytes of UTF-8. It is stored on the ledger.}
    CreationTime:
      type: string
      format: date-time
      description: Lets the ledger prune the ID's record. Take it from the payment's source, never from a clock, and send the same in every repetition.
    PaymentRequest:
      type: object
      additionalProperties: false
      required: [from, payment_id, to, asset, amount]
      properties:
        from: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        created_at: {$ref: "#/components/schemas/CreationTime"}
        to: {$ref: "#/components/schemas/Address"}
        asset: {type: string, example: EUR}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {$ref: "#/components/schemas/Text"}
        message_digest: {$ref: "#/components/schemas/Hash"}
    ReserveRequest:
      type: object
      additionalProperties: false
      required: [from, payment_id, to, asset, amount, duration_ms]
      properties:
        from: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        created_at: {$ref: "#/components/schemas/CreationTime"}
        to: {$ref: "#/components/schemas/Address"}
        asset: {type: string, example: EUR}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {$ref: "#/components/schemas/Text"}
        message_digest: {$ref: "#/components/schemas/Hash"}
        duration_ms: {type: integer, format: int64, minimum: 1000, maximum: 2592000000, description: "A repetition must have the same, and keeps the first deadline."}
        resolver: {$ref: "#/components/schemas/Address"}
        hash_lock: {$ref: "#/components/schemas/Hash"}
    SettleRequest:
      type: object
      additionalProperties: false
      description: The account is that of the gateway. An amount needs the asset, and is by default all. The request is refused if the hold has another asset or message_digest.
      required: [account, payer, payment_id]
      properties:
        account: {$ref: "#/components/schemas/Address"}
        payer: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        message_digest: {$ref: "#/components/schemas/Hash"}
        amount: {$ref: "#/components/schemas/Amount"}
        asset: {type: string}
        preimage: {type: string, description: Hexadecimal. A hash lock requires it.}
    RejectRequest:
      type: object
      additionalProperties: false
      required: [account, payer, payment_id]
      properties:
        account: {$ref: "#/components/schemas/Address"}
        payer: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        message_digest: {$ref: "#/components/schemas/Hash"}
        reason: {$ref: "#/components/schemas/Text"}
    ReturnRequest:
      type: object
      additionalProperties: false
      description: It goes from the original's payee to its payer.
      required: [from, payment_id, to, asset, amount, original_payment_id]
      properties:
        from: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        created_at: {$ref: "#/components/schemas/CreationTime"}
        to: {$ref: "#/components/schemas/Address"}
        asset: {type: string, example: EUR}
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {$ref: "#/components/schemas/Text"}
        message_digest: {$ref: "#/components/schemas/Hash"}
        original_payment_id: {$ref: "#/components/schemas/PaymentID"}
        reason: {$ref: "#/components/schemas/Text"}
        original: {$ref: "#/components/schemas/Original"}
    Original:
      type: object
      additionalProperties: false
      description: The values of the original's credit event. Without them, the return of a transfer needs a node that has the transfer's block.
      required: [amount]
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        reference: {$ref: "#/components/schemas/Text"}
        message_digest: {$ref: "#/components/schemas/Hash"}
    CancelRequest:
      type: object
      additionalProperties: false
      required: [from, payment_id]
      properties:
        from: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        created_at: {$ref: "#/components/schemas/CreationTime"}
    BatchRequest:
      type: object
      additionalProperties: false
      required: [requests]
      properties:
        requests: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/BatchItem"}}
    BatchItem:
      type: object
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        pay: {$ref: "#/components/schemas/PaymentRequest"}
        reserve: {$ref: "#/components/schemas/ReserveRequest"}
        settle: {$ref: "#/components/schemas/SettleRequest"}
        reject: {$ref: "#/components/schemas/RejectRequest"}
        return: {$ref: "#/components/schemas/ReturnRequest"}
        cancel: {$ref: "#/components/schemas/CancelRequest"}
    BatchResponse:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
    BatchResult:
      type: object
      description: It has exactly one of its members.
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        error: {$ref: "#/components/schemas/Error"}
    Outcome:
      type: object
      required: [status, payer, payment_id]
      properties:
        status:
          type: string
          enum: [paid, failed, conflict, reserved, settled, rejected, expired, open, unknown]
          description: All but reserved, open and unknown are final. Only a read returns open.
        payer: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        reason: {type: string, example: insufficient_funds, description: "Why a write has not had its effect. With paid, only paid_twice: a client of release 4 has paid the ID too, before protocol version 6."}
        message: {type: string}
        height: {type: integer, format: int64, description: A block at which the ID had this status.}
        time: {type: string, format: date-time, description: The time of that block.}
        transaction_id: {type: string, description: Present if the transaction of this very request has succeeded.}
        hold: {$ref: "#/components/schemas/Hold"}
    Hold:
      type: object
      required: [payer, payment_id, payee, asset, amount, deadline]
      properties:
        payer: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        payee: {$ref: "#/components/schemas/Address"}
        asset: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        deadline: {type: string, format: date-time}
        resolver: {$ref: "#/components/schemas/Address"}
        hash_lock: {$ref: "#/components/schemas/Hash"}
        reference: {$ref: "#/components/schemas/Text"}
        message_digest: {$ref: "#/components/schemas/Hash"}
        settled_amount: {$ref: "#/components/schemas/Amount"}
        returned_amount: {$ref: "#/components/schemas/Amount"}
        rejection_reason: {$ref: "#/components/schemas/Text"}
    EventPage:
      type: object
      required: [events, next_cursor, has_more]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next_cursor: {type: string, description: "Store it in one database transaction with the events. It advances even in an empty page."}
        has_more: {type: boolean, description: The page ends before the latest block.}
    Event:
      type: object
      required: [cursor, type, account, operation, height, time, transaction_id]
      properties:
        cursor: {type: string, description: "Resumes the feed after this event, and so identifies it."}
        type:
          type: string
          enum: [debit, credit, hold_reserved, hold_settled, hold_rejected, hold_expired, attempt_failed, failed]
          description: Book only debit and credit. An attempt_failed is not final, and a failed is.
        account: {$ref: "#/components/schemas/Address"}
        operation: {type: string, description: "transfer, mint, burn, burn_frozen, settlement, reserve, settle, reject, expire, return or cancel."}
        counterparty: {$ref: "#/components/schemas/Address"}
        asset: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        payer: {$ref: "#/components/schemas/Address"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        reference: {$ref: "#/components/schemas/Text"}
        message_digest: {$ref: "#/components/schemas/Hash"}
        original_payment_id: {$ref: "#/components/schemas/PaymentID"}
        reason: {type: string, description: "The result code of a failed attempt, or the text of a return or a rejection."}
        hold: {$ref: "#/components/schemas/Hold"}
        preimage: {type: string}
        height: {type: integer, format: int64}
        time: {type: string, format: date-time}
        transaction_id: {type: string}
    Statement:
      type: object
      description: Its balances include what is held.
      required: [entries, account, asset, since, until, opening_balance, credits, debits, closing_balance, entry_count]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/Event"}}
        account: {$ref: "#/components/schemas/Address"}
        asset: {type: string}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time, description: The since of the next period.}
        opening_balance: {$ref: "#/components/schemas/Amount"}
        credits: {$ref: "#/components/schemas/Amount"}
        debits: {$ref: "#/components/schemas/Amount"}
        closing_balance: {$ref: "#/components/schemas/Amount"}
        entry_count: {type: integer, format: int64}
    Balances:
      type: object
      required: [balances]
      properties:
        balances: {type: array, items: {$ref: "#/components/schemas/Balance"}}
    Balance:
      type: object
      required: [asset, available, held, is_frozen, height, time]
      properties:
        asset: {type: string}
        available: {$ref: "#/components/schemas/Amount"}
        held: {$ref: "#/components/schemas/Amount"}
        is_frozen: {type: boolean}
        height: {type: integer, format: int64}
        time: {type: string, format: date-time}
    Accounts:
      type: object
      required: [accounts]
      properties:
        accounts: {type: array, items: {$ref: "#/components/schemas/Address"}}
    Assets:
      type: object
      required: [assets]
      properties:
        assets: {type: array, items: {$ref: "#/components/schemas/Asset"}}
    Asset:
      type: object
      required: [code, scale]
      properties:
        code: {type: string}
        scale: {type: integer, description: The number of decimal places.}
    ErrorResponse:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid_request, unknown_account, unknown_asset, not_active, not_found, pruned, too_large, unauthenticated, permission_denied, overloaded, unavailable]
        message: {type: string}
