# Hidden peers of degree 2, with every kind of channel retention, and frequent outages.
name: two-link-relays
network:
  peers: 600
  links: 3600
  churn: {links_per_hour: 0.1, peers_per_hour: 0.05, outages_per_hour: 0.5, outage_mean: 3m}
  unreachable_fraction: 0.1
  unreachable_outbound_links: 2
  peer_classes:
    - {share: 0.4, unreachable_only: true, channel_expiry: 0s}
    - {share: 0.2, unreachable_only: true, channel_expiry: 90s}
    - {share: 0.2, unreachable_only: true, channel_expiry: 0s, pool_size: 256}
    - {share: 0.2, unreachable_only: true, channel_expiry: 0s, pool_size: 20000}
mapper:
  probers: 6
