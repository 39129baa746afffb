version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=larkmoor.example/picket
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=larkmoor.example/picket, simple]
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [module=larkmoor.example/picket, features=marshal+unmarshal+size]
