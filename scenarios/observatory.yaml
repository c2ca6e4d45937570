# The reference network. Every key appears here with its default value, which
# applies to any scenario that omits it. docs/scenarios.md gives the valid ranges.
name: observatory
seed: 1

network:
  peers: 15000
  links: 130000
  topology:
    model: random             # or power_law, regional, small_world, file
    max_degree: 1000          # all models except file
    exponent: 2.5             # power_law only
    local_fraction: 0.8       # regional only: links with both ends in one region
    rewire_probability: 0.1   # small_world only
    path: ""                  # file only: an edge list, which determines peers and links
  regions:                    # shares of the peers
    north-america: 0.33
    europe: 0.45
    asia: 0.13
    south-america: 0.03
    oceania: 0.04
    africa: 0.02
  delay:                      # base delay * lognormal(0, spread) + uniform(0, extra_max)
    spread: 0.4
    extra_max: 10ms
    jitter: 2ms               # exponential mean, per frame
    slow_link_fraction: 0.01  # links that add uniform(0, slow_link_max)
    slow_link_max: 300ms
  churn:                      # shares that are replaced per hour
    links_per_hour: 0.05
    peers_per_hour: 0.0
    delisted_per_hour: 0.0    # become unreachable, keep their links and are not replaced
    outages_per_hour: 0.0     # lose all connections for a time, and then regain the same links
    outage_mean: 2m           # exponential
  unreachable_fraction: 0.0   # relay, but are unlisted and refuse probers
  unreachable_outbound_links: 0  # unless 0, their degree; all their neighbors are then reachable
  silent_fraction: 0.0        # are listed and store messages, but never relay
  replace_bump_percent: 10
  flood_limit: 10
  channel_expiry: 60s         # 0s disables expiry
  ignore_duration: 10m        # of an expired channel from which the peer relayed
  pool_size: 4096             # messages above which a peer evicts a channel
  peer_classes: []            # other values of these five rules; see mixed-clients.yaml
  directory:
    dead_fraction: 0.0        # entries without a peer, as a share of all entries
    alias_fraction: 0.0       # reachable peers with a second ID

mapper:
  coordinators: 3
  probers: 60
  sweeps: 1
  sweep_interval: 0s          # unless 0s, the coordinators' schedule starts the sweeps
  flood_limit: null           # null configures the network's value
  replace_bump_percent: null
  max_link_delay: 3s          # the link delay that the operator assumes
  max_false_links: 0.05       # a map with a higher expected count is refused
  exclusive_channels: true    # keeps hidden relays out of the proofs
  reused_channels: true       # also those that keep channels; needs exclusive_channels
  planner: ""                 # empty selects the default planner

faults: []                    # faults.yaml has examples
