# Half of the peers are behind NAT, most of those never expire a channel, and half of the links change in an hour.
name: rotating
network:
  peers: 20000
  links: 320000
  topology: {model: power_law, exponent: 3, max_degree: 500}
  churn: {links_per_hour: 0.5, peers_per_hour: 0.05, outages_per_hour: 0.05, outage_mean: 2m}
  unreachable_fraction: 0.5
  unreachable_outbound_links: 16
  peer_classes:
    - {share: 0.8, unreachable_only: true, channel_expiry: 0s}
    - {share: 0.1, unreachable_only: true, channel_expiry: 0s, pool_size: 8192}
