apiVersion: v2
name: tandem
description: Keeps streamed model responses flowing when their node dies.
version: 0.1.0
kubeVersion: ">=1.31.0-0"
