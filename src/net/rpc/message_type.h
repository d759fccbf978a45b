#pragma once

#include <cstdint>

namespace tierq {

// Peers with different protocol versions refuse each other's connections. New fields, message types and enum values
// need no new version (base/message_codec.h).
inline constexpr std::uint32_t kProtocolVersion = 4;

// The first byte of every frame. A request struct names its type as `kType` and its reply struct as `Reply`.
enum class MessageType : std::uint8_t {
  // Connection level.
  kHello = 0,
  kReply = 1,
  kError = 2,
  kPing = 3,
  kChallenge = 4,
  kClientProof = 5,

  // Version records and shards, served by nodes.
  kReadRecord = 16,
  kCommitRecord = 17,
  kScanRecords = 18,
  kListRecords = 19,
  kWriteNotice = 20,
  kLocateShard = 21,
  kReadShard = 22,
  kWriteShard = 23,
  kCompareRecords = 40,
  kProbeDisks = 47,
  kRestoreRecords = 170,
  kRetryRepair = 171,
  kListChanges = 185,
  kFetchRecords = 186,
  kCheckStop = 187,
  kReportRollout = 188,
  kSampleRecords = 189,
  kRequireMerge = 248,

  // Tenant shares, served by nodes: 48 to 63.
  kWriteClaims = 49,
  kReportFlows = 50,
  kCopyClaims = 52,
  kExchangeTokens = 53,

  // Cluster map, heartbeats, tenants and administration: 64 to 95.
  kFindLeader = 64,
  kWatchMap = 65,
  kWatchTenants = 66,
  kExchangeMap = 67,
  kHeartbeat = 68,
  kGetStatus = 69,
  kChangeTenants = 70,
  kListTenants = 71,
  kListNodes = 72,
  kChangeNode = 73,
  kPauseRebalance = 74,
  kSetMaintenance = 75,
  kReadReplica = 77,
  kReadBackup = 78,
  kWriteBackup = 79,
  kRecoverState = 80,
  kGetServedVersions = 81,
  kStoreWriteCount = 90,
  kGetWriteCount = 91,

  // Native object protocol, served by gateways: 96 to 111.
  kNativeGetChallenge = 96,
  kNativeGet = 97,
  kNativeReadStripe = 98,
  kNativePut = 99,
  kNativeWriteStripe = 100,
  kNativeCommit = 101,
  kNativeCloseStream = 102,
  kNativeDelete = 103,
  kNativeList = 104,

  // Statistics and fault injection: 112 to 127.
  kGetNodeStats = 112,
  kGetGatewayStats = 113,
  kInjectFault = 114,
  kListGroupBytes = 116,
  kSumTenantBytes = 117,

  // Load generator control: 128 to 143.
  kConfigureLoad = 128,
  kStartLoadPhase = 129,
  kCollectLoadRecord = 130,
  kGetGeneratorState = 131,

  // Monitoring, served by controllers: 144 to 159.
  kReportUsage = 144,
  kGetOverview = 145,
  kReportStorage = 146,
  kGetServiceHistory = 147,
  kListTenantTerms = 148,
  kChangeRepairSettings = 149,
  // Version 0.6.0 has used 150.
  kReportLateNode = 153,

  // Recovery: 160 to 169. That of version 0.6.0 used 76 and 82.
  kDescribeReplicas = 160,
  kPrepareIncarnation = 161,
  kDiscardRecords = 162,
  kAdoptNode = 163,

  // The lease and the jobs of a gateway, served by controllers: 177 to 179.
  kRenewLease = 177,
  kClaimJobs = 178,

  // Lost groups, served by controllers: 180 to 184.
  kListLostGroups = 180,
  kAbandonGroups = 181,

  // Storage quotas, served by nodes: 195 to 204.
  kGetUsageLedger = 195,
  kStoreUsageLedger = 196,
  kTakeOverdueCollections = 197,

  // Upgrades, served by controllers: 190 to 194.
  kFinalizeUpgrade = 190,

  // Disks: 210 to 214.
  kListDisks = 210,
  kChangeDisk = 211,
  kListVolumes = 212,
  kChangeVolume = 213,

  // Tenants' own reports, served by controllers: 215 to 219.
  kGetTenantOverview = 215,

  // Scheduling: 244 to 247.
  kGetTenantCredit = 244,

  kMaxValue = 255,
};

struct EmptyReply {};

}  // namespace tierq
