<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.minitable</groupId>
    <artifactId>minitable</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>minitable-sample</artifactId>
  <description>Sample replicas: frontiers, versioned store and partial queries</description>

  <dependencies>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-query</artifactId>
    </dependency>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-testing</artifactId>
    </dependency>
  </dependencies>
</project>
