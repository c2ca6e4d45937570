# The coordinators and a region are unavailable for longer than the channel expiry.
name: outages
network:
  churn: {links_per_hour: 0.05, peers_per_hour: 0.05}
  unreachable_fraction: 0.15
faults:
  - {at: 40s, action: kill, target: leader, duration: 10s}
  - {at: 250s, action: kill, target: all_coordinators, duration: 180s}
  - {at: 500s, action: partition, target: "region:europe", duration: 120s}
  - {at_progress: 0.93, action: kill, target: leader, duration: 20s}
  - {at_progress: 0.96, action: kill, target: prober, count: 10}
