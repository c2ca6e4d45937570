openapi: 3.0.3
info:
  title: gossipmap
  version: "1"
  description: >-
    The HTTP API of a coordinator. Any coordinator answers any request. Times are RFC 3339.
    x-permission names the token that an operation needs on a cluster with credentials;
    the admin token also permits reading. A write that needs the admin token can have the header Gossipmap-Request-Id.
    It then has no effect, and answers 412, unless it repeats the Gossipmap-Revision header of such an answer before another write.
servers:
  - url: /
security:
  - token: []

paths:
  /healthz:
    get:
      operationId: getHealth
      summary: Succeeds while the process and its store run.
      x-permission: none
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds if this coordinator has caught up, reaches a quorum, and does not repeatedly fail to lead.
      x-permission: none
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This document.
      x-permission: none
      security: []
      responses:
        "200": {description: The document., content: {application/yaml: {}}}
  /metrics:
    get:
      operationId: getMetrics
      summary: This coordinator's Prometheus metrics.
      x-permission: read
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/node:
    get:
      operationId: getNode
      summary: This coordinator's view of the members. It needs no quorum.
      x-permission: read
      responses:
        "200": {description: The local view., content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: The leader, the probers' load, the budget in use and the running sweep.
      x-permission: read
      responses:
        "200": {description: The leader's view., content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/probers/{name}/drain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: drainProber
      summary: Move all peers away from a prober.
      x-permission: admin
      responses:
        "204": {description: The prober is draining.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undrainProber
      summary: Allow peers back on a prober.
      x-permission: admin
      responses:
        "204": {description: The prober accepts peers.}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{name}:
    put:
      operationId: setMemberAddress
      summary: Move a member to the coordinator at a new Raft address.
      x-permission: admin
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [address], properties: {address: {type: string, example: "c3.example.org:7402"}}}
      responses:
        "204": {description: The address is saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/opt-outs:
    get:
      operationId: listOptOuts
      summary: Every opt-out entry that a coordinator has read, and that was not removed.
      x-permission: admin
      responses:
        "200":
          description: The list.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        entry: {type: string}
                        listed_by: {type: array, items: {type: string}, description: The coordinators whose files still have the entry.}
                        unmatched: {type: boolean, description: The entry matched no peer in the latest reading of the directory.}
                  file_errors: {$ref: "#/components/schemas/OptOutFileErrors"}
        default: {$ref: "#/components/responses/Error"}
  /v1/opt-outs/{entry}:
    delete:
      operationId: removeOptOut
      summary: Remove an opt-out entry. The status is 409 while a coordinator's file has it.
      x-permission: admin
      parameters: [{name: entry, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: The entry is removed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: getBackup
      summary: A consistent copy of all data, for gossipmap restore.
      x-permission: admin
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: getIncrementalBackup
      summary: A backup that omits the unchanged segments of an earlier one. gossipmap backup --base computes them.
      x-permission: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                segments:
                  type: array
                  description: In ascending order of their keys. The body may have 32 MiB.
                  items:
                    type: object
                    properties:
                      first: {type: string, format: byte}
                      last: {type: string, format: byte}
                      sha256: {type: string, format: byte}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sweeps:
    get:
      operationId: listSweeps
      summary: Every sweep with its outcome and reason, oldest first.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {$ref: "#/components/parameters/Order"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The history.
          content:
            application/json:
              schema:
                type: object
                properties:
                  sweeps: {type: array, items: {$ref: "#/components/schemas/Sweep"}}
                  next_after: {type: integer, description: The parameter after of the next page. The last page has none.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: startSweep
      summary: Start a sweep. The body overrides the coordinator's settings.
      x-permission: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                planner: {type: string}
                budget: {type: integer}
                max_false_links: {type: number}
                cold_start: {type: boolean, description: Plan without the latest snapshot.}
      responses:
        "200":
          description: The saved sweep, with the outcome running or refused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Sweep"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sweeps/{id}:
    get:
      operationId: getSweep
      summary: One sweep and, while the leader runs it, its progress.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/SweepID"}]
      responses:
        "200": {description: The sweep., content: {application/json: {schema: {$ref: "#/components/schemas/Sweep"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sweeps/{id}/cancel:
    post:
      operationId: cancelSweep
      summary: Cancel a running sweep.
      x-permission: admin
      parameters: [{$ref: "#/components/parameters/SweepID"}]
      responses:
        "204": {description: The sweep is cancelled.}
        default: {$ref: "#/components/responses/Error"}
  /v1/observations/{id}:
    get:
      operationId: getObservation
      summary: What one prober saw of one batch.
      x-permission: read
      parameters: [{name: id, in: path, required: true, schema: {type: string, example: 1-17-p4}}]
      responses:
        "200": {description: The observation., content: {application/json: {schema: {$ref: "#/components/schemas/Observation"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/snapshots:
    get:
      operationId: listSnapshots
      summary: The manifest of every snapshot, oldest first.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {$ref: "#/components/parameters/Order"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: The manifests.
          content:
            application/json:
              schema:
                type: object
                properties:
                  snapshots: {type: array, items: {$ref: "#/components/schemas/Manifest"}}
                  next_after: {type: integer, description: The parameter after of the next page. The last page has none.}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}:
    get:
      operationId: getSnapshot
      summary: Download a snapshot. If-None-Match, Range and If-Range are supported.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Number"}
        - {name: format, in: query, schema: {type: string, enum: [json, csv, graphml, parquet], default: json}}
        - name: table
          in: query
          description: The rows of a csv or parquet file. The default is links.
          schema: {type: string, enum: [links, peers, evidence, undecided, inferred-links, inferred-evidence, all-links]}
        - name: compression
          in: query
          description: With zstd the file is a Zstandard stream, and its checksums and ranges refer to the compressed bytes.
          schema: {type: string, enum: [none, zstd], default: none}
      responses:
        "200":
          description: The file.
          headers:
            ETag: {description: The quoted hexadecimal SHA-256 of the file., required: true, schema: {type: string}}
            Repr-Digest: {description: The SHA-256 of the file (RFC 9530)., required: true, schema: {type: string}}
            Gossipmap-Snapshot: {description: The snapshot's number., required: true, schema: {type: integer}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}
            text/csv: {}
            application/graphml+xml: {}
            application/vnd.apache.parquet: {}
            application/zstd: {}
        "206": {description: The requested range.}
        "304": {description: The file matches If-None-Match.}
        "416": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/manifest:
    get:
      operationId: getManifest
      summary: A snapshot's window, coverage, size and checksum.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/Number"}]
      responses:
        "200": {description: The manifest., content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/graph:
    get:
      operationId: getGraph
      summary: A snapshot without evidence, as parallel arrays.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/Number"}]
      responses:
        "200": {description: The graph., content: {application/json: {schema: {$ref: "#/components/schemas/Graph"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/peers/{id}:
    get:
      operationId: getPeer
      summary: A peer's status and neighbors.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Number"}
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The neighbors., content: {application/json: {schema: {$ref: "#/components/schemas/Neighborhood"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/pairs/{a}/{b}:
    get:
      operationId: getPair
      summary: Whether two peers are linked, absent or undecided, with a link's evidence.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Number"}
        - {name: a, in: path, required: true, schema: {type: string}}
        - {name: b, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The pair., content: {application/json: {schema: {$ref: "#/components/schemas/Pair"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/undecided:
    get:
      operationId: getUndecided
      summary: The undecided pairs of mapped peers.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/Number"}]
      responses:
        "200": {description: The pairs., content: {application/json: {schema: {$ref: "#/components/schemas/Undecided"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/diff/{other}:
    get:
      operationId: getDiff
      summary: The changes from snapshot number to snapshot other.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Number"}
        - {name: other, in: path, required: true, schema: {$ref: "#/components/schemas/SnapshotReference"}}
      responses:
        "200": {description: The changes., content: {application/json: {schema: {$ref: "#/components/schemas/Diff"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/analysis:
    get:
      operationId: getAnalysis
      summary: Robustness metrics of the map and of random graphs with the same degrees.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Number"}
        - {$ref: "#/components/parameters/Seed"}
        - {$ref: "#/components/parameters/SourceCount"}
        - {$ref: "#/components/parameters/TrialCount"}
        - {$ref: "#/components/parameters/RandomGraphCount"}
      responses:
        "200": {description: The report., content: {application/json: {schema: {$ref: "#/components/schemas/Analysis"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/what-if:
    parameters:
      - {$ref: "#/components/parameters/Number"}
      - {name: peer, in: query, description: Peer IDs., schema: {$ref: "#/components/schemas/Strings"}}
      - {name: attribute, in: query, description: NAME=VALUE terms., schema: {$ref: "#/components/schemas/Strings"}}
      - {$ref: "#/components/parameters/Seed"}
      - {$ref: "#/components/parameters/SourceCount"}
    get:
      operationId: getWhatIf
      summary: Components and broadcast times before and after removing the selected peers.
      x-permission: read
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/WhatIf"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: computeWhatIf
      summary: The same, with further peer attributes.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/KeyColumn"}]
      requestBody: {$ref: "#/components/requestBodies/Attributes"}
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/WhatIf"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/ranking:
    parameters:
      - {$ref: "#/components/parameters/Number"}
      - {name: by, in: query, schema: {type: string, default: region}}
      - {$ref: "#/components/parameters/Seed"}
      - {$ref: "#/components/parameters/SourceCount"}
    get:
      operationId: getRanking
      summary: An attribute's values, ranked by the damage of removing their peers.
      x-permission: read
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: computeRanking
      summary: The same, with further peer attributes.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/KeyColumn"}]
      requestBody: {$ref: "#/components/requestBodies/Attributes"}
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/cut:
    parameters:
      - {$ref: "#/components/parameters/Number"}
      - {name: from_peer, in: query, description: Peer IDs., schema: {$ref: "#/components/schemas/Strings"}}
      - {name: from_attribute, in: query, description: NAME=VALUE terms., schema: {$ref: "#/components/schemas/Strings"}}
      - {name: to_peer, in: query, description: Peer IDs., schema: {$ref: "#/components/schemas/Strings"}}
      - {name: to_attribute, in: query, description: NAME=VALUE terms., schema: {$ref: "#/components/schemas/Strings"}}
    get:
      operationId: getCut
      summary: The fewest links, and the fewest other peers, that separate two selections.
      x-permission: read
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/Cut"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: computeCut
      summary: The same, with further peer attributes.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/KeyColumn"}]
      requestBody: {$ref: "#/components/requestBodies/Attributes"}
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/Cut"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/trend/{other}:
    get:
      operationId: getTrend
      summary: Metric series, churn and link lifetimes over the snapshots from number to other.
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/Number"}
        - {name: other, in: path, required: true, schema: {$ref: "#/components/schemas/SnapshotReference"}}
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {$ref: "#/components/parameters/Seed"}
        - {$ref: "#/components/parameters/SourceCount"}
        - {$ref: "#/components/parameters/TrialCount"}
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/Trend"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/withdrawal:
    put:
      operationId: withdrawSnapshot
      summary: Mark a snapshot as withdrawn, or replace the reason.
      description: >-
        Its document stays. Every response about it then has the header Gossipmap-Withdrawn,
        with the URL-encoded fields snapshot, reason and at. A coordinator without a quorum, which may lack
        a withdrawal, lists the number in the header Gossipmap-Withdrawal-Unconfirmed.
      x-permission: admin
      parameters: [{name: number, in: path, required: true, schema: {type: integer, minimum: 1}}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [reason], properties: {reason: {type: string, description: 1 to 1024 bytes.}}}
      responses:
        "204": {description: The withdrawal is saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/evidence:
    get:
      operationId: getEvidence
      summary: The snapshot with its sweep's events and observations, as a tar.zst archive.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/Number"}]
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{number}/verify:
    get:
      operationId: verifySnapshot
      summary: Check every link and absence against this coordinator's saved observations, and both against the manifest.
      x-permission: read
      parameters: [{$ref: "#/components/parameters/Number"}]
      responses:
        "200":
          description: The check completed. The field verified is its result.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verification"}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Number: {name: number, in: path, required: true, schema: {$ref: "#/components/schemas/SnapshotReference"}}
    SweepID: {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
    Seed: {name: seed, in: query, schema: {type: integer, minimum: 0, default: 0}}
    SourceCount: {name: source_count, in: query, schema: {type: integer, minimum: 0, maximum: 1024, default: 256}}
    RandomGraphCount: {name: random_graph_count, in: query, schema: {type: integer, minimum: 0, maximum: 40, default: 12}}
    TrialCount: {name: trial_count, in: query, schema: {type: integer, minimum: 0, maximum: 100, default: 20}}
    Since: {name: since, in: query, description: "The earliest instant of a snapshot, or start of a sweep: an RFC 3339 time or a date in UTC.", schema: {type: string}}
    Until: {name: until, in: query, description: The latest one. A date is included as a whole., schema: {type: string}}
    Order: {name: order, in: query, description: By sweep ID or snapshot number., schema: {type: string, enum: [oldest, newest], default: oldest}}
    After: {name: after, in: query, description: The sweep ID or snapshot number that precedes the page in its order., schema: {type: integer, minimum: 0}}
    Limit: {name: limit, in: query, description: "The largest length of the page. With 0, it has all records.", schema: {type: integer, minimum: 0, default: 0}}
    KeyColumn: {name: key_column, in: query, description: The column of the body that holds peer IDs., schema: {type: string, default: id}}
  requestBodies:
    Attributes:
      description: A CSV file of up to 32 MiB with a column of IDs and one column for each attribute. It is not stored.
      required: true
      content: {text/csv: {}}
  responses:
    Error:
      description: >-
        400 invalid parameter or body; 401 missing or invalid token; 403 insufficient token, or a cross-site request;
        404 unknown snapshot, peer, sweep, observation, prober or member; 409 a sweep is already running, or is not running;
        413 body above 16 KiB; 422 the format cannot represent the snapshot;
        502 the leader rejected a token that this coordinator accepts; 503 no quorum, no leader or too many readers.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
    Health:
      description: The check passed.
      content: {application/json: {schema: {type: object, properties: {status: {type: string, enum: [ok]}}}}}
    Stream:
      description: The file. The trailer Repr-Digest holds its SHA-256. A failure aborts the connection.
      content: {application/octet-stream: {}}
  schemas:
    SnapshotReference: {type: string, pattern: "^([0-9]+|latest)$"}
    Time: {type: string, format: date-time}
    Strings: {type: array, items: {type: string}}
    Pairs: {type: array, items: {type: array, minItems: 2, maxItems: 2, items: {type: string}}}
    Node:
      type: object
      properties:
        name: {type: string}
        leader: {type: string, description: Empty if no leader is known.}
        term: {type: integer}
        caught_up: {type: boolean}
        diverged: {type: boolean, description: It serves nothing because no majority agrees with its data.}
        waiting_for: {$ref: "#/components/schemas/Strings"}
        disk_full: {type: boolean}
        disk: {$ref: "#/components/schemas/DiskForecast"}
        applied_index: {type: integer}
        compacted_index: {type: integer}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
    Member:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
        connected: {type: boolean}
        disconnected_since: {$ref: "#/components/schemas/Time"}
        data_differs: {type: boolean, description: Its data differs from that of the reporting member.}
    Cluster:
      type: object
      properties:
        leader: {type: string}
        term: {type: integer}
        probers: {type: array, nullable: true, items: {$ref: "#/components/schemas/Prober"}}
        budget:
          type: object
          properties: {limit: {type: integer}, credits_in_use: {type: integer}, layers_per_batch: {type: integer}}
        coordinators: {type: array, items: {$ref: "#/components/schemas/Member"}}
        next_sweep_at: {$ref: "#/components/schemas/Time"}
        min_prober_count: {type: integer, description: A sweep is refused with fewer usable probers.}
        schedule_pending: {type: boolean, description: True until a new leader has decided next_sweep_at.}
        disk: {$ref: "#/components/schemas/DiskForecast"}
        schedule_paused: {type: boolean, description: True from a restore until a client requests a sweep.}
        dial_errors: {type: object, additionalProperties: {type: integer}, description: Missing peer connections by cause.}
        opt_outs:
          type: object
          properties:
            entry_count: {type: integer}
            unmatched_count: {type: integer, description: The entries that matched no peer in the latest reading of the directory.}
            unmatched_entries: {type: array, items: {type: string}, description: Only with the admin token.}
            file_errors: {$ref: "#/components/schemas/OptOutFileErrors"}
        sweep: {$ref: "#/components/schemas/Sweep"}
    OptOutFileErrors:
      type: object
      additionalProperties: {type: string}
      description: The error in each coordinator's opt-out file, by name. Any error refuses sweeps.
    Prober:
      type: object
      properties:
        name: {type: string}
        region: {type: string}
        state: {type: string, enum: [healthy, overloaded, unresponsive, drained, no_connections, high_latency, flapping]}
        owned_peers: {type: integer}
        witnessed_peers: {type: integer}
        connections: {type: integer}
        lag_ms: {type: number}
    Settings:
      type: object
      properties:
        flood_limit: {type: integer}
        replace_bump_percent: {type: integer}
        budget: {type: integer}
        max_link_delay_ns: {type: integer, format: int64}
        max_false_links: {type: number}
        max_window_ns: {type: integer, format: int64}
        planner: {type: string}
        relay_model: {type: string}
        exclusive_channels: {type: boolean, description: Each second proof is from a batch that no hidden relay could relay.}
        absence_horizon_ns: {type: integer, format: int64}
        calibrated: {type: boolean, description: The sweep relies only on rules that it has measured.}
        canaries: {type: boolean}
        reused_channels: {type: boolean}
        alarm_retention_ns: {type: integer, format: int64}
        strict_proofs: {type: boolean}
        cut_layers: {type: boolean, description: The links come from cut layers.}
        receipts: {type: boolean, description: Set only in maps of earlier releases. Each link has passed receipt layers.}
        min_receipt_layers: {type: integer}
        max_link_stall_ns: {type: integer, format: int64}
        hidden_peers: {type: string, enum: [auto, "on", "off"]}
        hidden_peer_time_ns: {type: integer, format: int64}
    Provenance:
      type: object
      properties:
        software_version: {type: string}
        network: {type: string}
        simulated: {type: boolean}
    Quality:
      type: object
      properties:
        grade: {type: string, enum: [good, degraded]}
        reasons: {type: array, items: {type: string}}
        weakens: {type: array, items: {type: string, enum: [links, connectivity, churn, delays]}, description: The results that the reasons affect.}
    Sweep:
      type: object
      properties:
        id: {type: integer}
        settings: {$ref: "#/components/schemas/Settings"}
        warm_start: {type: integer, description: The snapshot that guides planning.}
        scheduled_for: {$ref: "#/components/schemas/Time"}
        started_at: {$ref: "#/components/schemas/Time"}
        ended_at: {$ref: "#/components/schemas/Time"}
        alarm_at: {$ref: "#/components/schemas/Time"}
        outcome: {type: string, enum: [running, published, refused, cancelled]}
        reason: {type: string}
        reason_code: {type: string, description: Classifies the reason of a refusal.}
        provenance: {$ref: "#/components/schemas/Provenance"}
        cost: {type: integer, format: int64, description: What the sweep's messages can cost on the network.}
        cost_unit: {type: string}
        snapshot: {type: integer}
        batch_count: {type: integer}
        layer_count: {type: integer}
        peak_probes_in_flight: {type: integer}
        progress: {$ref: "#/components/schemas/Progress"}
    Progress:
      type: object
      properties:
        phase: {type: string, description: A coarser form of stage.}
        stage: {type: string}
        stages: {type: array, description: 'The changes of the stage, oldest first.', items: {type: object, properties: {stage: {type: string}, at: {type: string, format: date-time}}}}
        waiting_for: {type: string, description: It is absent unless the sweep has no batch to run.}
        waiting_until: {type: string, format: date-time, description: The estimated end of that wait.}
        directory:
          type: object
          properties:
            skipped_count: {type: integer}
            skip_reason: {type: string}
            merged_count: {type: integer, description: The entries with the id of an earlier one.}
            opt_out_count: {type: integer}
            dropped_attribute_count: {type: integer}
            address_attributes: {type: array, items: {type: string}, description: The attributes that are omitted because they contain addresses.}
            dial_errors: {type: array, items: {type: object, properties: {cause: {type: string}, connection_count: {type: integer}}}}
        fraction: {type: number, minimum: 0, maximum: 1}
        remaining_seconds: {type: number, description: The estimated time left. It is absent without an estimate.}
        probing_seconds: {type: number, description: The part of the elapsed time in which batches ran.}
        peer_count: {type: integer}
        undecided_pairs: {type: integer, format: int64}
        candidate_links: {type: integer}
        proved_once: {type: integer}
        proved_twice: {type: integer}
        hidden_peer_batches: {type: integer}
        inferred_links: {type: integer, description: 'The links of hidden peers that are established or, after the instant, confirmed.'}
    DiskForecast:
      type: object
      description: The disk of the answering coordinator, or in the cluster's status that of the leader.
      properties:
        free_bytes: {type: integer, format: int64}
        growth_bytes_per_day: {type: integer, format: int64, description: What is kept forever.}
        days_until_full: {type: number, description: Absent if the store does not grow.}
    Observation:
      type: object
      description: peer and source index the snapshot's peers. Times in microseconds are relative to epoch_time.
      properties:
        id: {type: string}
        reduced: {type: boolean, description: "True after the retention period, when the observation has only what the verification of its map reads."}
        sweep: {type: integer}
        batch_id: {type: string}
        prober: {type: string}
        incarnation: {type: string}
        epoch_ns: {type: integer, format: int64}
        epoch_time: {$ref: "#/components/schemas/Time"}
        peers: {type: array, nullable: true, items: {$ref: "#/components/schemas/PeerRecord"}}
        hits: {type: array, nullable: true, items: {$ref: "#/components/schemas/Hit"}}
        horizons: {type: array, items: {type: object, additionalProperties: true}, description: The sinks of earlier batches that still held a decoy.}
        receipts: {type: array, items: {type: object, additionalProperties: true}}
        cut_answers: {type: array, items: {type: object, additionalProperties: true}, description: The versions of a cut layer that have reached each peer.}
        delay_samples: {type: array, items: {type: object, additionalProperties: true}, description: The ranges of one-way delays from a delay round.}
        inexact_echoes: {type: array, items: {type: integer}, description: Indexes of peers whose echo time is an upper bound.}
        inexact_round_trips: {type: array, items: {type: integer}}
        inexact_hits: {type: array, items: {type: integer}}
        release_lag_us: {type: integer, description: The upper quartile of the excess round trip of injected releases.}
        marker_lag_us: {type: integer, description: The same for deferred markers.}
    PeerRecord:
      type: object
      properties:
        peer: {type: integer}
        connection: {type: integer}
        echo_at_us: {type: integer}
        echoed: {type: integer, description: Bit mask of the layers in which the peer echoed its own version.}
        held: {type: integer, description: Bit mask of the layers in which it still held that version at the check.}
        round_trip_us: {type: integer}
    Hit:
      type: object
      description: An echo by peer of the marker of source.
      properties:
        peer: {type: integer}
        source: {type: integer}
        layer: {type: integer}
        at_us: {type: integer}
        before_check: {type: boolean}
    Window:
      type: object
      description: Every link has a proof on each side of instant.
      properties:
        start: {$ref: "#/components/schemas/Time"}
        instant: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
    Coverage:
      type: object
      properties:
        absent_pair_count: {type: integer, format: int64}
        undecided_pair_count: {type: integer, format: int64}
        estimated_hidden_relays: {type: number}
        hidden_relay_bounds: {$ref: "#/components/schemas/CountBounds"}
        expected_false_links: {type: number}
        absence_horizon_ms: {type: number, description: The link delay up to which every absence holds.}
        skipped_entry_count: {type: integer, description: Invalid directory entries.}
        opt_out_count: {type: integer, description: IDs that the opt-out list removed.}
        hidden_peer_inference: {$ref: "#/components/schemas/Inference"}
    Inference:
      type: object
      description: A summary of hidden_peers. Maps of earlier releases have none.
      properties:
        status: {type: string, enum: [inferred, no-relay, no-time, "off", opt-out, unsupported]}
        peer_count: {type: integer}
        link_count: {type: integer}
        estimated_precision: {type: number}
        withheld_link_count: {type: integer}
        batch_count: {type: integer}
    CountBounds:
      type: object
      description: A 95% interval. upper is null if the sweep could not tell. Maps of earlier releases have no interval.
      properties: {lower: {type: integer}, upper: {type: integer, nullable: true}}
    Withdrawal:
      type: object
      description: Present only if an operator has withdrawn the snapshot.
      properties:
        reason: {type: string}
        at: {$ref: "#/components/schemas/Time"}
    Manifest:
      type: object
      properties:
        number: {type: integer}
        sweep: {type: integer}
        window: {$ref: "#/components/schemas/Window"}
        coverage: {$ref: "#/components/schemas/Coverage"}
        quality: {$ref: "#/components/schemas/Quality"}
        provenance: {$ref: "#/components/schemas/Provenance"}
        peer_count: {type: integer}
        link_count: {type: integer}
        mapped_peer_count: {type: integer, description: "The measured and partial peers. peer_count also counts aliases and unknown entries."}
        size: {type: integer, description: Bytes in the JSON document.}
        sha256: {type: string, description: Checksum of the JSON document.}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        withdrawal_unconfirmed: {type: boolean, description: No quorum has confirmed whether the snapshot is withdrawn.}
        evidence_digest: {type: string, description: "Covers the document and every event of its sweep, as they were at publication."}
    Snapshot:
      type: object
      required: [format_version, number, window, peers, links]
      properties:
        format_version: {type: integer, enum: [1]}
        number: {type: integer}
        sweep: {type: integer}
        window: {$ref: "#/components/schemas/Window"}
        settings: {$ref: "#/components/schemas/Settings"}
        coverage: {$ref: "#/components/schemas/Coverage"}
        quality: {$ref: "#/components/schemas/Quality"}
        provenance: {$ref: "#/components/schemas/Provenance"}
        peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        undecided_pairs: {$ref: "#/components/schemas/Pairs"}
        uncertain_links: {type: array, items: {$ref: "#/components/schemas/Link"}, description: Withheld for their risk of having reopened.}
        hidden_peers:
          type: array
          description: Inferred, and not proved. Their ids appear in neither peers nor links.
          items:
            type: object
            properties:
              id: {type: string}
              links:
                type: array
                items:
                  type: object
                  properties:
                    peer: {type: string}
                    delay_ms: {$ref: "#/components/schemas/Delay"}
                    evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
        proof_rules_version: {type: integer}
    Peer:
      type: object
      properties:
        id: {type: string}
        region: {type: string}
        status: {type: string, enum: [measured, partial, unknown, inferred], description: Only a query of a hidden peer has inferred.}
        undecided_by_default: {type: boolean, description: Every unlinked pair of this peer is undecided.}
        rules:
          type: object
          properties:
            flood_limit: {type: integer}
            replace_bump_percent: {type: integer}
            channel_expiry_ns: {type: integer, format: int64}
        aliases: {type: array, items: {type: string}}
        alias_of: {type: string}
        attributes: {type: object, additionalProperties: {type: string}}
    Link:
      type: object
      properties:
        a: {type: string}
        b: {type: string}
        delay_ms: {$ref: "#/components/schemas/Delay"}
        evidence: {type: array, minItems: 2, items: {$ref: "#/components/schemas/Evidence"}}
    Delay:
      type: object
      properties: {estimate: {type: number}, lower: {type: number}, upper: {type: number}}
    Evidence:
      type: object
      properties:
        observation_id: {type: string}
        batch_id: {type: string}
        prober: {type: string}
        released_at: {$ref: "#/components/schemas/Time"}
        observed_at: {$ref: "#/components/schemas/Time"}
        layer: {type: integer}
        source: {type: string, description: The end that held the marker.}
        kind: {type: string, enum: [strict, star, rechecked-star, cut]}
    Graph:
      type: object
      description: "Link i joins peers[a[i]] and peers[b[i]]."
      properties:
        snapshot: {type: integer}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
        a: {type: array, items: {type: integer}}
        b: {type: array, items: {type: integer}}
        delay_ms: {type: array, items: {type: number}}
    Neighborhood:
      type: object
      properties:
        snapshot: {type: integer}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        instant: {$ref: "#/components/schemas/Time"}
        quality: {$ref: "#/components/schemas/Quality"}
        estimated_hidden_relays: {type: number}
        hidden_relay_bounds: {$ref: "#/components/schemas/CountBounds"}
        peer: {$ref: "#/components/schemas/Peer"}
        neighbors:
          description: The proved links. Those to hidden or unmeasured peers are missing, whatever the peer's status.
          type: array
          items: {$ref: "#/components/schemas/Neighbor"}
        inferred_neighbors:
          description: The links in hidden_peers, which are not proved. A hidden peer has only these, and the status inferred.
          type: array
          items: {$ref: "#/components/schemas/Neighbor"}
        hidden_peer_inference: {$ref: "#/components/schemas/Inference"}
    Neighbor:
      type: object
      properties: {id: {type: string}, region: {type: string}, delay_ms: {$ref: "#/components/schemas/Delay"}}
    Pair:
      type: object
      properties:
        snapshot: {type: integer}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        a: {type: string}
        b: {type: string}
        instant: {$ref: "#/components/schemas/Time"}
        state: {type: string, enum: [linked, absent, undecided]}
        link: {$ref: "#/components/schemas/Link"}
        uncertain_link: {$ref: "#/components/schemas/Link"}
    Undecided:
      type: object
      description: All unlinked pairs of default_peers are undecided, and pairs lists the others. uncertain_links are of either kind.
      properties:
        snapshot: {type: integer}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        pair_count: {type: integer, format: int64}
        default_peers: {$ref: "#/components/schemas/Strings"}
        pairs: {$ref: "#/components/schemas/Pairs"}
        uncertain_links: {$ref: "#/components/schemas/Pairs"}
    Diff:
      type: object
      description: >-
        A link that only the first snapshot has is gone (absent in the second), not_measured (undecided)
        or peer_left (an end is unlisted). new, newly_measured and peer_joined are the reverse.
      properties:
        from: {type: integer}
        to: {type: integer}
        common_link_count: {type: integer}
        gone: {$ref: "#/components/schemas/Pairs"}
        not_measured: {$ref: "#/components/schemas/Pairs"}
        peer_left: {$ref: "#/components/schemas/Pairs"}
        new: {$ref: "#/components/schemas/Pairs"}
        newly_measured: {$ref: "#/components/schemas/Pairs"}
        peer_joined: {$ref: "#/components/schemas/Pairs"}
        left_peers: {$ref: "#/components/schemas/Strings"}
        not_measured_peers: {$ref: "#/components/schemas/Strings"}
        joined_peers: {$ref: "#/components/schemas/Strings"}
        newly_measured_peers: {$ref: "#/components/schemas/Strings"}
        from_quality: {$ref: "#/components/schemas/Quality"}
        to_quality: {$ref: "#/components/schemas/Quality"}
        from_assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        to_assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        from_withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        to_withdrawal: {$ref: "#/components/schemas/Withdrawal"}
    Verification:
      type: object
      properties:
        snapshot: {type: integer}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        verified: {type: boolean}
        reason: {type: string}
        link_count: {type: integer}
        proof_rules_version: {type: integer, description: The version of the rules under which the snapshot was published and checked.}
        observation_count: {type: integer}
        snapshot_sha256: {type: string}
        evidence_digest: {type: string, description: The SHA-256 of the evidence archive's SHA256SUMS.}
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
    Basis:
      type: object
      description: The map behind a finding. docs/analysis.md defines these fields and those of each finding.
      properties:
        assumption: {type: string, description: What a map without exclusive or reused channels assumes about hidden peers.}
        snapshot: {type: integer}
        instant: {$ref: "#/components/schemas/Time"}
        peer_count: {type: integer}
        link_count: {type: integer}
        mapped_peer_count: {type: integer}
        uncertain_link_count: {type: integer}
        skipped_entry_count: {type: integer}
        opt_out_count: {type: integer}
        bounds:
          type: object
          description: What each quantity implies for the network. It is absent if the map shows no sign of a missing peer or link.
          additionalProperties: {type: string, enum: [at_most, at_least, map_only]}
        excluded_peer_count: {type: integer}
        alias_count: {type: integer}
        partial_peer_count: {type: integer}
        undecided_pair_count: {type: integer, format: int64}
        estimated_hidden_relays: {type: number}
        hidden_peer_inference: {$ref: "#/components/schemas/Inference"}
        hidden_relay_bounds: {$ref: "#/components/schemas/CountBounds"}
        quality: {$ref: "#/components/schemas/Quality"}
        provenance: {$ref: "#/components/schemas/Provenance"}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
    Analysis:
      type: object
      allOf: [{$ref: "#/components/schemas/Basis"}]
      properties:
        format_version: {type: integer}
        options:
          type: object
          properties: {seed: {type: integer}, source_count: {type: integer}, trial_count: {type: integer}, random_graph_count: {type: integer}}
        map: {$ref: "#/components/schemas/Metrics"}
        random: {$ref: "#/components/schemas/Metrics"}
        ensemble:
          type: object
          properties:
            metrics: {type: object, additionalProperties: {$ref: "#/components/schemas/Comparison"}}
            largest_component: {type: object, additionalProperties: {type: array, items: {type: number}}}
        centrality: {type: array, items: {$ref: "#/components/schemas/CentralPeer"}}
    Comparison:
      type: object
      description: The map's value, and the mean and the 95% interval of random graphs with the same degrees.
      properties:
        map: {type: number}
        mean: {type: number}
        lower: {type: number}
        upper: {type: number}
        relation: {type: string, enum: [below, within, above]}
    CentralPeer:
      type: object
      properties:
        id: {type: string}
        region: {type: string}
        degree: {type: integer}
        betweenness: {type: number}
        closeness: {type: number}
        eccentricity: {type: integer}
        core_number: {type: integer}
    Metrics:
      type: object
      description: docs/analysis.md defines each metric.
      properties:
        degrees: {type: object}
        components: {$ref: "#/components/schemas/Components"}
        bridges: {$ref: "#/components/schemas/Pairs"}
        articulation_points: {$ref: "#/components/schemas/Strings"}
        cores: {type: object}
        clustering: {type: object}
        assortativity: {type: number, nullable: true}
        betweenness:
          type: object
          properties: {exact: {type: boolean, description: False for a sample of source_count peers.}, source_count: {type: integer}}
        broadcast: {type: array, items: {$ref: "#/components/schemas/Broadcast"}}
        removal: {type: object}
        distances: {type: object}
        communities: {type: object}
    Components:
      type: object
      properties:
        count: {type: integer}
        largest_size: {type: integer}
        isolated_peer_count: {type: integer}
    Broadcast:
      type: object
      properties:
        reached_percent: {type: integer}
        mean_ms: {type: number}
        mean_lower_ms: {type: number}
        mean_upper_ms: {type: number}
        max_ms: {type: number}
        max_lower_ms: {type: number}
        max_upper_ms: {type: number}
        component_size: {type: integer, description: The peers of the largest component. The fields above are about these.}
        peer_count: {type: integer}
        all_peers_mean_ms:
          type: object
          nullable: true
          description: The mean time to reach reached_percent of peer_count. Null if the largest component has fewer peers.
          properties: {estimate: {type: number}, lower: {type: number}, upper: {type: number}}
    Connectivity:
      type: object
      properties:
        components: {$ref: "#/components/schemas/Components"}
        broadcast: {type: array, items: {$ref: "#/components/schemas/Broadcast"}}
    WhatIf:
      type: object
      allOf: [{$ref: "#/components/schemas/Basis"}]
      properties:
        source_count: {type: integer}
        removed_peer_count: {type: integer}
        disconnected_peers: {$ref: "#/components/schemas/Strings"}
        possibly_disconnected_peers: {$ref: "#/components/schemas/Strings"}
        before: {$ref: "#/components/schemas/Connectivity"}
        after: {$ref: "#/components/schemas/Connectivity"}
    Ranking:
      type: object
      allOf: [{$ref: "#/components/schemas/Basis"}]
      properties:
        attribute: {type: string}
        source_count: {type: integer}
        unlabelled_peer_count: {type: integer}
        before: {$ref: "#/components/schemas/Connectivity"}
        values: {type: array, items: {$ref: "#/components/schemas/Damage"}}
    Damage:
      type: object
      properties:
        value: {type: string}
        removed_peer_count: {type: integer}
        disconnected_peer_count: {type: integer}
        possibly_disconnected_peer_count: {type: integer}
        largest_size: {type: integer}
        broadcast: {type: array, items: {$ref: "#/components/schemas/Broadcast"}}
    Cut:
      type: object
      allOf: [{$ref: "#/components/schemas/Basis"}]
      properties:
        from_peer_count: {type: integer}
        to_peer_count: {type: integer}
        direct_link_count: {type: integer}
        links: {$ref: "#/components/schemas/Pairs"}
        peers: {type: array, nullable: true, items: {type: string}, description: Null if direct_link_count is positive.}
    Trend:
      type: object
      properties:
        source_count: {type: integer}
        points: {type: array, items: {$ref: "#/components/schemas/TrendPoint"}}
        steps: {type: array, items: {$ref: "#/components/schemas/TrendStep"}}
        churn_per_hour: {type: number, nullable: true}
        closure_per_hour: {type: number, nullable: true}
        min_mean_lifetime_hours: {type: number, nullable: true}
        max_mean_lifetime_hours: {type: number, nullable: true}
        mean_lifetime_hours: {type: number, nullable: true}
        recurrence_share: {type: number, description: The share of the links that any two maps have in common by chance.}
        maps_too_far_apart: {type: boolean, description: "Chance can explain all common links, so mean_lifetime_hours is null."}
        lifetimes: {type: array, items: {$ref: "#/components/schemas/LifetimeRow"}}
        withdrawn:
          type: array
          description: The snapshots that were left out.
          items: {type: object, properties: {snapshot: {type: integer}, reason: {type: string}, at: {$ref: "#/components/schemas/Time"}}}
    TrendPoint:
      type: object
      allOf: [{$ref: "#/components/schemas/Basis"}]
      properties:
        metrics: {type: object, additionalProperties: {type: number}}
        broadcast: {type: array, items: {$ref: "#/components/schemas/Broadcast"}}
    TrendStep:
      type: object
      properties:
        from: {type: integer}
        to: {type: integer}
        hours: {type: number}
        common: {type: integer}
        gone: {type: integer}
        not_measured: {type: integer}
        peer_left: {type: integer}
        peer_unreachable: {type: integer}
        new: {type: integer}
        newly_measured: {type: integer}
        peer_joined: {type: integer}
        churn_per_hour: {type: number, nullable: true}
        closure_per_hour: {type: number, nullable: true}
    LifetimeRow:
      type: object
      properties:
        age_snapshots: {type: integer}
        age_hours: {type: number}
        linked: {type: integer}
        gone: {type: integer}
        not_measured: {type: integer}
        peer_left: {type: integer}
        peer_unreachable: {type: integer}
        survival: {type: number, nullable: true}
