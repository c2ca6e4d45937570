# Jitter is 30 times the default, and some links exceed mapper.max_link_delay.
name: noisy-links
network:
  peers: 1500
  links: 9000
  delay: {jitter: 60ms, slow_link_fraction: 0.02, slow_link_max: 8s}
mapper:
  probers: 8
