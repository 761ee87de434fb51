apiVersion: v2
name: regioncheck
description: The replicas and coordinators of one regioncheck cluster. See docs/operations-kubernetes.md.
version: 1.0.0
